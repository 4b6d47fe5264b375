# Row locks on `pg_publication` stopped a synchronous standby

**Found by** the independent check of [the fix that caused it](waiting-publication-change-filters-commits.md). No release had the bug.

**Symptom.** After a superuser had locked the publication's catalog row twice, `nyala ingest postgres` exited with "transaction ID ... is in the future", and the source's commits waited for it.

**Cause.** The row's `xmax` was a multixact ID, which the query passed to `pg_xact_status`.

**Fix.** Only a value with the age of an assigned transaction ID is passed.

**Cost.** None.

**Test.** `test_stream_continues_after_row_locks_on_its_publication` in `tests/process/ingest/postgres/test_standbys.py`.
