# PostgreSQL ingest emptied a table that was renamed after an outage

**Found by** the independent check of clients and connectors.

**Symptom.** For 10 s after the masters' return, `TRUNCATE` and `INSERT` in one transaction replaced the rows of a table that had left the stream.

**Cause.** [The check of names](running-ingest-empties-renamed-table.md) paused for a fixed time after a timeout, and only a transaction without other changes counted as a truncation.

**Fix.** The check pauses only while a call to the masters is unanswered. Every transaction with a truncation waits for them.

**Cost.** Such a transaction pauses the stream during an outage. Changes of rows can still reach a table that is renamed just before the outage, or before that call's next retry.

**Test.** `test_table_that_is_renamed_after_an_outage_leaves_the_stream` in `tests/process/ingest/postgres/test_stalled_streams.py`.
