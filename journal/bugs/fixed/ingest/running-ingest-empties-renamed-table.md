# A running stream changed a table that was renamed in Nyala

**Found by** the independent check of clients and connectors.

**Symptom.** A source's `TRUNCATE` emptied the table that had been renamed to keep its rows.

**Cause.** Names were compared once for each session.

**Fix.** Each commit, and each idle read of the catalog, asks the masters for their catalog version, and compares the names if it has changed. A new session then copies the table again.

**Cost.** One call for each commit. While the masters are unavailable, a truncation or reload waits. Other changes continue, with a pause of 5 s [after each timeout](ingest-empties-renamed-table-after-master-outage.md), and ask the tablets instead. At first the whole stream waited, against the manual's promise.

**Test.** `test_table_that_is_renamed_in_nyala_leaves_the_stream` in `tests/process/ingest/postgres/test_stalled_streams.py`.
