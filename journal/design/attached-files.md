# Loads as attached files

## Problem

After [the bulk writer](bulk-writer.md), a loaded row of the benchmark still cost each replica 148 bytes of WAL and about 70 bytes of files, and the three replicas 13 to 17 µs of CPU time.
Three billion rows took 703 s on 60 machines of 4 cores, where the links allow 52 s. The target of 120 s leaves 9.6 µs per row, for the loaders and the kernel too.
Storage alone builds a row in 1.6 µs. Most of the rest repeated that work on each replica, and compressed and logged rows that a flush wrote again.

## Choice

The leader builds one file from rows that are not logged, copies it to every member, and logs its name. [loads.md](../../docs/internals/loads.md) has the protocol.

| Option | Why not |
|---|---|
| The client builds the files | A full rowset for each of 3,000 tablets is 130 GB of memory. It would need its own shuffle, and the storage code |
| Every replica builds its own from unlogged rows | Three times the CPU time, and more network bytes |
| The files travel as log entries | Doubles the bytes written, and delays the other groups of the WAL |

## What changed from the first design

The first design, which was never built, made a load a transaction with a new kind of staged chunk. Each row below removed a mechanism from it. None of the alternatives was measured.

| First design | Built | Why, and the cost |
|---|---|---|
| The client cannot keep the rows, so its source must be readable again | The client keeps them, compressed | Only one build per tablet is unconfirmed, and 60 loaders share it: 2 GiB each covers whole rowsets of 3,000 tablets. `BulkWriter`'s interface is unchanged. One loader with thousands of tablets gets builds that are too small, and writes rows |
| A load has an ID, a build epoch and sequence numbers of its own | A file is a group of ordinary writes, and leaves their retry records | Any failure is handled by sending the same writes the ordinary way, so splits, truncations, fencing and exactly-once needed no new code. Loaders share a build without knowing of each other |
| A transaction stages and commits the file | One log entry | The loads that use it are not atomic. Atomic ones still need the steps below |
| The file is the entry's payload: a follower appends the entry only once it has the file | Every member has it before the entry exists | Raft and the WAL are unchanged. A tablet with a member that is down or lags takes rows instead |
| The builder keeps its role when the leadership moves | The client sends its writes to the new leader | A change of leader costs the network bytes of half a build again |
| A private store takes the rows as they arrive, with flushes and merges | The leader holds the compressed writes, sorts them and flushes once | Sixty loaders deliver ascending keys out of order, and a merge would have written them again on every replica |
| Stored rows are superseded, and attached ones hidden, by bitmaps that change scans, merges and views must know | A live key rejects the file. With a deleted row, that replica inserts the file's rows | No reader changed. A load over existing keys is as slow as before, and wastes one build per tablet at doubling intervals |
| A rowset has a timestamp that replaces a constant when a page is loaded | The attach rewrites the page lists, as a merge creates them | No new file format. The next flush writes 3 KB per block |

One round of copying is not enough. A member can receive the file, and then be replaced by a copy of a member that has not received it yet. So a second round confirms it.

A file that no entry names must be removed some time. Terms would not bound that on a stable leader, so the name has an expiry, which the entry's timestamp must not exceed.

## Measurements

`nyala bench --profile=dense --indexes --phase=load` with two loaders: 6 million rows in 12 tablets on three local servers, on a shared machine with a load average near 100.
The columns alternated, and each cell has both runs. The first column has the earlier loader against the same servers. Times and written bytes come from `/proc`, until 3 s after the load.

| Per row | As rows | As files |
|---|---|---|
| CPU time of the three servers, in µs | 11.1; 11.3 | 3.0; 3.1 |
| CPU time of the loaders with their generator, in µs | 1.4; 1.4 | 2.1; 2.2 |
| Bytes written per replica | 212; 206 | 74; 74 |
| Bytes stored per replica | 68; 68 | 73; 73 |
| Bytes from the leader to both followers | 272; 272 (twice its WAL) | 142; 143 |
| Peak memory of a loader, in MiB | 168; 171 | 458; 474 |

With 24 million rows, 300 tablets and six loaders, the servers took 4.2 µs and the loaders 2.5 µs per row, and a replica wrote 83 bytes and stored 76.
The leaders moved about 600 times in that run, so the loaders sent 55% of the rows again, and 4% were written as rows. In no run did the index files need a merge yet.

At full size [the first version failed](../bugs/fixed/import-export/load-files-fail-on-saturated-links.md). Since then any member builds, and a build survives a change of the leader.

## Next: atomic loads and large updates

`COPY`, `INSERT ... SELECT`, rewrites, `import --atomic` and ingest's first copy still stage rows, and a commit of 10 million rows blocks the latest scans of its table for 2 to 3 s. None of this section is built.

1. **Build from the staging file.** A replica has a transaction's chunks before the prepare, and its early dry run reads them all. If every operation inserts a new key, that run can also feed a `LoadFileWriter`, one rowset at a time.
   The commit then calls `apply_load_file` for each file instead of executing the chunks, since calls with one timestamp act as one. This is local to a replica, so it needs no protocol and no cluster version: a replica that has restarted, or whose file is rejected, executes the rows.
   It removes the blocked scans for inserts, but not the logging. The files of one transaction must have disjoint keys, which `check_load_file` does not test among files.
2. **Stage files instead of rows.** The coordinator sends its chunks with `kLoadRowsMethod` and its transaction's ID, so that they get builds of their own, and the leader logs a `kStage` step that names the file. The coordinator keeps a chunk until then, and stages it as rows after a failure.
   The file's expiry becomes that of its staged chunks, and `list_staging_files` includes it. A dry run or an execution that needs rows takes them from `LoadFileReader::read_inserts`, so only plain inserts qualify. This step can lift `kMaxTransactionRowCount`.
3. **Large updates** need the superseded rows of the first design: the builder appends each updated row whole, and the commit sets the old row's deletion flag with one undo record per block, and removes it from the key index.
   A change scan must then look a deleted row's key up, as it does for retired rowsets. Updating one column of 40 would write 62 bytes per row instead of about 15.

Only after the third step can `WriteBacklog`, the execution of chunks in slices and `LongWorkScheduler`'s shared rate be deleted.
