# Recovered masters deleted a rewritten table

**Found by.** The independent check of the operator's tools.

**Symptom.** The surviving master had missed `ALTER COLUMN ... SET NOT NULL`. After the recovery, no server had any row of the table. A missed `REFRESH MATERIALIZED VIEW` left the view unreadable.

**Cause.** A rewrite drops the table and creates another. The old tablets were gone, and the new ones were deleted as those of an unknown table.

**Fix.** A rewritten table's tablets store the ID of the first table in the chain of rewrites. Recovered masters ask each unknown tablet for its description, and keep it unless
its table is unknown or still has open tablets. Once the listed tablets are closed or gone and open ones cover every range, those replace them, under the survivor's definition. The same rule
adopts a missed truncation. If a column's type or the key has changed, no definition of the survivor fits, so they become the table `recovered_N`. A staged rewrite whose commit
the survivor lacks is treated alike. Staged tablets have no rows, so empty tablets are adopted only once every server has reported.

| Option | Why not |
|---|---|
| Keep the old tablets until every master has the rewrite, and reopen them | That silently loses all later writes, holds the space while a master is down, and does not cover images |
| Match tables by their columns | A dropped table would get the rows of another one |

**Wrong guess.** The first version took a closed listed tablet as proof of a commit. The parent of a missed split is closed too, so a rewrite that was only staged would have replaced its successors.

**What remains.** The masters' records of producers from before the missed statement are lost with it. Below cluster version 6, such tablets are kept until the upgrade is finalized. The first version
deleted them, and an independent review showed that an image from before the finalization then lost a table. That review found two more gaps: [SQL types](adopted-rewrite-has-wrong-sql-type.md), and [the truncation of one partition](missed-partition-truncation-is-not-adopted.md).

**Cost.** Format version 5 of a tablet's descriptor, for rewritten tables. The adopted table rejects `ADD COLUMN` and earlier snapshots.

**Test.** `tests/scenario/master/unlisted_tablet_test.cc`, and `test_missed_rewrites_lose_no_rows` in `tests/process/cluster/test_recovered_catalog.py`.
