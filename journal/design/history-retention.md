# History: leases, and merges that retire their inputs

## Leases against a low watermark

A long scan needs one old snapshot. A low watermark keeps every version since then, so history grows
with the scan's duration. A lease keeps the first change of each cell after the leased timestamp.

`bench/experiments/history_retention.cc` runs ten minutes of writes on one 625,000-row tablet
(5,250 a second), with a 60 s window, a flush every 30 s and five-minute scans. Three runs:

| Policy | Peak history | Slowest scan of the oldest snapshot | Flush CPU per write |
|---|---|---|---|
| Watermark | 86 MB | 130–186 ms | 400–450 ns |
| One lease | 20.5 MB | 67–81 ms | 710–780 ns |
| Ten overlapping leases | 34 MB | 67–77 ms | 1,150–1,240 ns |

The window alone accounts for 17 MB. The watermark grows by that much every minute, while a lease
stops at one version per cell. Leases cost flush time, because each flush reads the undo that has
just expired and rewrites the thinned segments. They are the default.

A fresh scan of this tablet takes about 2 ms, so an old snapshot of hot rows is 30 times slower: it
parses about 150 ns of undo per write, for all columns. Undo by column would avoid that, but an
update would then append to nine logs instead of one.

## Cheaper old snapshots

The same benchmark with one lease, three runs each, taken at the same time:

| | First scan of the oldest snapshot | The same scan again |
|---|---|---|
| Every column decoded | 73 to 95 ms | The same work |
| Only the columns that the scan has read in earlier blocks, and no record of a row that already has them all | 49 to 54 ms | The same work |
| ... and the reverted pages cached | 49 to 54 ms | 3.0 to 3.4 ms |

A fresh scan took 1.3 ms. The last two rows come from one build, whose first scan finds nothing cached. Caching the
reverted pages was chosen over caching the first change of each cell, which would still have to be applied by each
chunk of a scan. The first scan is still 40 times slower than a fresh one, because it reads and decompresses the undo
of all columns. The peak history was unchanged in all three policies.

## History across a merge

A merge moves rows, and undo refers to row positions. The options were to rewrite the undo for the
new positions, or to keep the inputs for older snapshots.

Rewriting must read all retained history, which is how Kudu's merges ran out of memory (KUDU-3406),
so it was not built. Each rowset instead has the interval of timestamps that it serves. Outputs start
without history, and replaying the writes that arrived during the merge copies only latest values.
The cost is disk space: inputs stay for one window, or until an older lease ends. Ascending keys need
no merge, so the benchmark's table does not pay it.

Two traps:

- A key that a merge purged can be inserted again into the tail, and an older snapshot sees both
  rowsets. Its key lookup must not stop at the first match.
- After a restart, the time of the last merge cannot be taken from the retired rowsets, because they
  may have expired while an even older lease remains. That lease would read the outputs.

## A cleanup loop

The model test's check that maintenance terminates failed on its first run. Emptying a sparse file
rewrites rowset directories, which made the file with the old directories sparse, and so on forever.
Unreferenced space now makes a flush due only beyond twice the size of the directories.
