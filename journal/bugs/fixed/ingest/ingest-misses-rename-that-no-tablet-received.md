# PostgreSQL ingest missed a rename that no tablet had received

**Found by** reading the fix of [renames before an outage](ingest-empties-renamed-table-after-master-outage.md).

**Symptom.** A table was renamed while its tablet server was down. The masters failed, the server returned, and the stream changed the renamed table.

**Cause.** Without the masters, the stream asked only the tablets. A rename waits for them for twice `nyala.commit_timeout`, and then succeeds. One that also changes the table's rules, as with the usual name of a primary key, has an unknown outcome instead.

**Fix.** A rename succeeds only once every gateway has applied it or is fenced. So without the masters, each commit also looks up its tables' names on the gateway. A delay of the masters' connection to the server did not reproduce the bug.

**Cost.** One query for each commit during an outage. The stream waits while both the masters and its gateway are unavailable.

**Test.** `test_rename_that_no_tablet_has_received_keeps_the_rows` in `tests/process/ingest/postgres/test_stalled_streams.py`.
