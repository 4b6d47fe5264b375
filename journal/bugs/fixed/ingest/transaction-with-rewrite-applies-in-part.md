# A source transaction with a rewrite applied in part

**Found by** the independent check of ingest.

**Symptom.** Queries saw a transaction's update of one table without its `ALTER COLUMN ... USING` of another.

**Cause.** The catalog was read only every second, or after a relation message. A rewrite sends none.

**Fix.** A transaction commits only after a catalog read to which it was visible, by `pg_current_snapshot()`. Comparing LSNs was rejected: a commit is streamed before it is visible, for as long as it waits for a synchronous standby.

Two intervals remain, which the next read ends. If `synchronous_standby_names` matches the stream itself, waiting would deadlock, so one read after the transaction's arrival has to do. And DDL without row changes is not streamed, so nothing waits for it if a later commit becomes visible first.

**Cost.** Each commit of a stream that is not behind waits for a catalog query. Under steady writes, these take up to about a third of one source connection's time. Not measured.

**Test.** `test_transaction_with_rewrite_is_atomic` in `tests/process/ingest/postgres/test_changed_source.py`.
