# An added default took a row past the size limit

**Found by.** The independent check of leads.

**How it showed.** ADD COLUMN with a large default took a stored row past 32 MiB, so the table's own export did not
import.

**Cause.** ADD COLUMN read no rows, so it could not compare their sizes with the limit.

**Fix.** If a new default is above 16 KiB, and the other columns could fill the rest of a row, the gateway scans the
table for a row that would exceed the limit, and gives 54000. The scan runs as the table's owner, without row security. The
first version ran it as the superuser, and the independent check of this fix found that the planner then called the
functions of CHECK constraints with those rights.

| Rejected | Reason |
|---|---|
| Refuse by the column types alone | Two `text` columns would forbid every long default |
| Let an import write oversized rows, as a restore does | Every import would then accept rows past the limit |
| Let any write since the scan fail the commit | The statement would always give 40001 under a stream of writes |

**A concurrent write.** That fix missed a row near the limit that another gateway or a native client wrote between the scan and the commit.
Each store now keeps the time of its last operation that may have grown a row: an insert above 16 MiB, or an update that stores a value above 16 KiB. The DDL
locks the table's tablets, whose votes carry that time, and gives 40001 if it follows the scan. From the commit on, the tablets refuse writes that were
validated without the new column, and the clients repeat them. The time is not saved: a reopened replica reports that of its last flushed write.

A column that is added through the masters' RPC, which no client library or command offers, is not checked. An oversized row of an earlier version
accepts updates that do not grow it, and a backup restores it.

**Cost.** One scan of the table's long columns for such a statement, which then needs all of its tablets. It fails under a stream of such
writes, until they pause. The first version counted every operation above 16 KiB, and so every SQL insert into a table that already had a long default.

**Tests.** `tests/sql/ddl/test_added_default_row_limit.py`, with an export, an import, a backup and a restore of a row of exactly 32 MiB. Two tests in
`tests/process/interchange/test_backup.py` had used the race to store oversized rows. They now restore the same rows from backups of 0.3.0, and then back them up and restore them as before.
