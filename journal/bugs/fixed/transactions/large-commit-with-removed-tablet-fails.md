# A large commit failed if it removed a tablet that it had written

**Found by.** The independent check of the replicated core.

**Symptom.** A transaction wrote a table, then truncated, dropped or rewrote it, and had over 1 MiB for one tablet. `COMMIT` always failed with
22023, "the request does not belong to its method". A backfill followed by `SET NOT NULL` is such a transaction.

**Cause.** The coordinator set `is_removed_by_commit` in every step with operations, the staging of a chunk too. Servers accept the flag only in the
prepare of a catalog change, which needs a gateway's credentials.

**Fix.** The staging step omits the flag. Tablets read it only with the last chunk, so servers of 0.5.0 accept the new requests.
Not staging the removed tablets' chunks would save work, but their checks, such as a duplicate key before the `TRUNCATE`, must still vote.

**Cost.** None.

**Test.** `tests/sql/transaction/test_large_commits_with_ddl.py`. `tests/scenario/client/removing_commit_test.cc` crashes a server, all servers,
the master or the coordinator at 12 times of such a commit.
