# A recovery deleted the survivor of a missed split

**Found by.** The independent check of the replicated core.

**Symptom.** One of three servers stopped while a split was prepared. The others completed it, and lost their disks. `nyala recover --accept-data-loss` said
that no replica survives, and the survivor's replica of the parent, with all rows, was deleted. After 2 minutes, it deleted that replica by itself at its return.

**Cause.** A completed split made the parent a dropped tablet. Nothing checked that each of its servers had the successors.

**Fix.** The parent stays while one of its voters, which is not lost, is a member of a successor and has not reported it running. If both successors have no replica left,
a recovery restarts the parent. It splits again, with the same IDs and the successors' recorded membership, so they cannot elect a leader. The command's repeated
request then restarts them like any tablet. Each step follows from the catalog and the reports, so a new leading master continues it.

| Option | Why not |
|---|---|
| List the parent again | Clients never undo a split that they know |
| Keep only the survivor's replica of the parent | Requests to a parent without a majority wait until its ID is retired |
| Build the successors from the survivor's files, without an election | That omits the acknowledged entries in its log |

**What remains.** The loss of only one successor [was fixed later](recovery-misses-one-successor.md). The parent of a split that recovered masters have adopted is not kept in this way.

**Cost.** The parent's disk space stays in use until that server returns or is replaced. The restart needs cluster version 6.

**Test.** `tests/scenario/master/split_survivor_test.cc`.
