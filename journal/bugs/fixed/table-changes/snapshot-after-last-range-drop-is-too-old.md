# A new snapshot preceded the drop of a table's only range

**Found by.** The fifth independent check of the connectors.

**How it showed.** A client knew a table without ranges. After a range was added and dropped, a scan at its new snapshot gave `SNAPSHOT_TOO_OLD`.

**Cause.** The client chose the timestamp again only if the fetched table had tablets.

**Fix.** It also does so if the table's earliest snapshot has advanced.

**Cost.** One more request to the masters in that case.

**Test.** The last in `tests/sql/ddl/test_tables_without_ranges.py`.
