# PostgreSQL ingest emptied a table that was renamed after an outage

**Found by** the independent check of clients and connectors.

**Symptom.** For 10 s after the masters' return, `TRUNCATE` and `INSERT` in one transaction replaced the rows of a table that had left the stream.

**Cause.** [The check of names](running-ingest-empties-renamed-table.md) paused for a fixed time after a timeout, and only a transaction without other changes counted as a truncation.

**Fix.** The check pauses only while a call to the masters is unanswered. Every transaction with a truncation waits for them.

That still let a `DELETE` reach a table that was renamed just before the outage. So without the masters, each commit first scans a row of each of its tables. A scan needs the newest version of a definition, and so waits for the masters only if that has changed. Having the tablets reject earlier writers after every rename would make the rename of a damaged table fail.

**Cost.** During an outage, a truncation pauses the stream, and each commit has one scan for each table. A rename that no tablet has received needs [the gateway](ingest-misses-rename-that-no-tablet-received.md).

**Test.** `test_table_that_is_renamed_after_an_outage_leaves_the_stream`, `test_table_that_is_renamed_before_an_outage_keeps_its_rows` and `test_altered_table_takes_changes_without_the_masters` in `tests/process/ingest/postgres/test_stalled_streams.py`.
