# A scan of no tablet reported an unusable snapshot

**Found by.** The review of [the fix for tables without ranges](../table-changes/table-without-ranges-reports-snapshot-zero.md), which caused it.

**Symptom.** After `WHERE id = ANY('{}')`, `nyala.last_snapshot_timestamp` was 1. Range tables were empty at that timestamp, and others gave 72000.

**Cause.** That fix took every scan without a tablet for one of a table without ranges.

**Fix.** If the table has tablets, the statement takes a snapshot of them.

**Cost.** Such a query takes one round trip to the table's tablets, and needs them to be available. The next review reported that as a
regression. The fix stays, since the wrong timestamp was worse.

**Test.** `test_a_scan_of_no_tablet_reports_a_current_snapshot` in `tests/sql/ddl/test_tables_without_ranges.py`.
