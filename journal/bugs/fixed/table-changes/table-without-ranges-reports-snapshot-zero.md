# A query of a table without ranges reported the snapshot 0

**Found by.** The fifth independent check of the connectors.

**How it showed.** `nyala.last_snapshot_timestamp` was 0. With that as `nyala.snapshot_timestamp`, the query returned later rows.

**Cause.** No tablet gave a timestamp, and the setting takes 0 as the latest snapshot.

**Fix.** The reported timestamp is at least 1, and at least that of the table's last range drop.

**Cost.** None. As before, such a timestamp is not the latest for other tables.

**Test.** `test_the_reported_snapshot_shows_no_later_row` in `tests/sql/ddl/test_tables_without_ranges.py`.
