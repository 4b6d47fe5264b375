# Servers deleted a listed disk as the data of a former identity

**Found by.** The independent check of the replicated core.

**Symptom.** With `--replica-directories=D/replicas-1/nyala` in the data directory `D`, the replicas moved there, and seconds later all three
servers deleted `D/replicas-1`. An operator's `replicas-ID.bak` or `replicas-backup.tar` went the same way.

**Cause.** Every name with the prefix `replicas-` counted as suspect data.

**Fix.** Only a name that a server could have made counts: the prefix and exactly 16 lowercase hex digits. A directory that contains a listed disk never does.

**The other deletions.** Every removal of a directory or a replica was read for the same mistake.

| Removal | What identifies it, and what has replaced it | Result |
|---|---|---|
| Suspect data in the data directory | The name, and full replication | A server that had lost its `identity` and joined another cluster deleted the first cluster's data. The data directory now has `nyala-cluster` too |
| Suspect data on a listed disk | The same, and `nyala-cluster` | Held |
| A replica directory that no WAL record names | The parsed name, below the server's own `replicas-ID`, after the disk check | Held. Of two directories with one name, the unused one is never removed |
| The old directory of a copy or a move | The durable record that names the new one | Held |
| A removed member's replica | A committed configuration without it, and a leader | Held |
| The parent of a split | Its successors had a majority once | [Lost a survivor](../replication/survivor-of-missed-split-is-deleted.md) |
| A tablet with an ID that recovered masters have skipped | It is no successor of a listed tablet | [Lost a rewritten table](master-recovery-deletes-rewritten-table.md) |
| A dropped tablet | The drops of its recorded voters | [Missed a moved group](truncation-misses-moved-tablet.md) |
| A second group with one ID | The lower membership index | [Lost rows](recovered-masters-place-tablets-twice.md) |

**Cost.** One small file in the data directory.

**Test.** `tests/scenario/master/suspect_data_test.cc`.
