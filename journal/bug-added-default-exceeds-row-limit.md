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
| Validate the scan at the commit | The statement would always give 40001 under a stream of writes |

**What remains.** The check misses a row near the limit that another gateway or a native client writes between the scan
and the commit, and a column that is added through the masters' RPC. Such a row accepts updates that do not grow it, and
a backup restores it.

**Cost.** One scan of the table's long columns for such a statement, which then needs all of its tablets.

**Test.** `tests/sql/test_added_default_row_limit.py`, with an export, an import, a backup and a restore of a row of
exactly 32 MiB.
