# Dropping a table during a reload ended PostgreSQL ingest

**Found by** the independent check of clients and connectors.

**Symptom.** The command exited with `NOT_FOUND`, which stopped all its tables.

**Cause.** Only the commits checked for a dropped table, and the reload's reads came first.

**Fix.** After any permanent error, the session checks its tables' names, and starts again if one has changed. So does a drop or rename between the listing and the opening of its tables.

**Cost.** One call to the masters before the command fails.

**Test.** `test_table_that_is_dropped_during_a_reload_is_copied_again` and `test_table_that_is_lost_after_the_listing_is_copied_again` in `tests/process/ingest/postgres/test_stalled_streams.py`.
