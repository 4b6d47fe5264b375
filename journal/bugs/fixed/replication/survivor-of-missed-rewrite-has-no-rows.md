# A tablet server that had missed a rewrite deleted the last copy

**Found by.** The audit of deletions, after the second independent check of the operator's tools had once seen 447 of 1,000 old rows after `nyala recover` during a rewrite.

**Symptom.** One of three tablet servers was down while a table was rewritten. The other two lost their disks. The first returned with all rows in the old tablets, and deleted them.

**Cause.** A rewrite is a write of every row to new tablets, which the survivor has missed. The IDs of the old ones were retired once a majority had dropped them.

**Fix.** The catalog keeps the former definition. A voter that has not dropped an old tablet, and is a member of a new one, keeps it until that server and the new tablet's leader have both reported.
`nyala recover` turns the kept tablets into the table `recovered_N`. It restarts each like [the parent of a missed split](recovery-misses-one-successor.md), and splits it.

| Option | Why not |
|---|---|
| Wait for every replica | Migrations would stop while a server is down |
| Keep the IDs unretired everywhere | A transaction's step on a deleted tablet is answered only once its ID is retired, so commits beside such a rewrite would time out |
| List the old tablets again | The other servers have retired those IDs for good, and could never get a copy. The split gives them new ones |
| Give the rows to the table itself | Only the lost statement could convert them |

**What remains.** If the survivors have only some of the old tablets, nothing is restored, as for any table with a lost tablet. The command reports the table itself as lost.

**Cost.** The third replica of a rewritten tablet may be deleted about a second later, and the masters log one more entry. A server that is down keeps the space until it returns.

**Test.** `tests/scenario/master/rewrite_survivor_test.cc`, and `tests/process/cluster/test_lost_replicas.py`.
