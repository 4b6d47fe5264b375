# A native scan of an unpopulated materialized view returns no rows (open)

**Found by** the author of [the fix to the export](../fixed/backup/export-of-unpopulated-view-is-empty.md).

**Symptom.** A query gives 55000, but a scan through a native handle succeeds with no rows. So does `nyala export` before cluster version 6, with `--since` or `--consumer`,
or if `REFRESH ... WITH NO DATA` commits between its check and its snapshot.

**Cause.** A table's definition does not say whether it is populated, and a scan does not ask the masters.

**Why it stays.** The flag would have to be part of the definition, with the timestamp of its change, and each refresh that changes it would need a new schema version. No code was tried.

**Test.** `tests/known_bugs/test_native_scan_of_unpopulated_view.py`.
