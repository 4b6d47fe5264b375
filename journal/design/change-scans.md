# Scans of the changes between two timestamps

**Problem.** A copy of a table could be refreshed only by a full scan, and an incremental backup had nothing to read.

## Options

| Option | Verdict |
|---|---|
| Read the Raft logs | They hold operations, not results: a guarded upsert or a row program needs the row. Logs are trimmed within minutes, and a copied replica or a successor of a split has none. Not built |
| Extend `read_block_changes`, which corrects the scan cache | It reads only undo in memory, under the store's mutex, and gives up after a flush or a merge. Those are the normal case for a reader that comes every five minutes. Not built |
| Keep deleted rows through merges while a reader needs them | Retained space would grow with the churn, and every scan would pay for those rows. Not built |
| **Compare two snapshots** | Needs only what a lease already retains. The last-write column already marks written rows in any rowset, and `BlockReader` already reverts pages |

The result is a `TabletSnapshot`, so chunks, resumption at a key, filters, failover, splits and memory limits are those of any row stream. No file format changed.
A write costs one more store per deleted row, and a scan one branch per block.

A merge erases the evidence of a deletion: a row can move to an output, be deleted there, and that output be merged and discarded, all between the two timestamps.
So the keys of rowsets that were merged meanwhile are looked up in the later snapshot, unless the store has had no deletion. That time is not saved, because
it only spares work.

Inserts and updates share the label `upsert`. Telling a reinsertion from an insert would take a lookup per new row, and a destination applies both alike.

## Results

Three local tablet servers, 4 tablets, 10 columns, cached data, on a virtual machine with 32 busy cores. Wall time in ms, the range of three runs.
A tenth of the changed rows are deletions. About 110 ms of each export is the start of the program.

| Rows | Changed | Python | SQL | SQL under a policy | `nyala export` |
|---|---|---|---|---|---|
| 10,000 | 100, scattered | 0.8 to 1.7 | 1.6 to 2.3 | 1.7 to 1.8 | 110 to 139 |
| 5,000,000 | None | 0.6 to 1.8 | 1.4 to 2.5 | 1.1 to 1.7 | 120 to 178 |
| | The last 100 | 0.9 to 1.8 | 2.6 to 7.4 | 1.5 to 2.1 | 104 to 115 |
| | 100, scattered | 2.8 to 5.3 | 2.8 to 8.4 | 4.8 to 5.0 | 138 to 208 |
| | 5,000, scattered | 28 to 34 | 20 to 40 | 44 to 55 | 176 to 227 |
| | 500,000, scattered | 158 to 244 | 339 to 442 | 530 to 667 | 386 to 396 |
| | One deletion, after a split has rewritten every rowset | 113 to 183 | | | |
| | For comparison, a full scan | 382 to 593 | | | |

Scattered changes cost about 20 µs per changed block, however few of its rows changed.
After a restart of all tablet servers, with the files in the kernel's cache, 100 changes among 3,000,000 random keys took 7.9, 4.1 and 1.9 ms, and a full scan 1.3 to 1.4 s.

## Row security

The gateway could have marked a plan's scan node as a change scan, and got privileges and policies for free. But a row that an update hides from a role
must reach it as a deletion, which takes both versions of the row. The function therefore requests the replaced rows, which are in the same batch as
their successors, and evaluates the rewriter's policy expressions over each batch.

The first version checked only the history of the policies themselves. After a function of a policy was replaced, a role could read rows from before
it had access, and its copy silently kept the rows that it had lost. Policies now run under the checks of a historical read.

## Not done

A dropped range fails every scan across it, although a reader of a table with time ranges may want to ignore that. The catalog has one
`earliest_snapshot` for truncations and drops.
