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

## Bytes per row

The links seemed to bind, so the client's writes became columnar: `pack_operations` stores each field with the integer codec of pages, and compresses only the strings.
The benchmark's rows then took 62 bytes to the builder, and 144 from it. The size with zstd of whole rows was not measured: the WAL's 136 bytes suggest about twice as much.
In one run each on a busy machine, the servers' user time per row was 2.83 and then 2.78 µs, and the loaders' 2.29 and then 2.39 µs.

| Option | Why not |
|---|---|
| Encode each field as a page | One zstd call per text column of 260 rows, and a `Page` in between |
| Build pages from the columns, without rows | It saves three parses and the appends, perhaps 1.2 µs. But defaults, programs and validation would exist twice |

**The guess was wrong: CPU time binds.** On 60 machines, a typical server attached 260,000 to 450,000 rows a second, sent 70 MB/s and had 0.1 to 0.7 of 4 cores idle.
Builds took 43% of its CPU time, the loader 22% and the tunnel 14%. The target needs 417,000 rows a second from every server.

## A slow builder

That load had no error and no additional election, and 0.3% of its rows were returned. It still took about 510 s, against 704 s as rows. One machine lost half of its CPU time, and built 65,000 rows a second.
After 160 s its rows filled the memory of every loader, and the cluster ran at a fifteenth of its rate. It also discarded files whose transfers had timed out on its own threads.

| Option | Verdict |
|---|---|
| Each client chooses by the responses that it sees | Sixty clients would disagree, and split each build three ways |
| Follow the verdicts of slowness | They change every few seconds under load, and say nothing of a backlog |
| Send only new writes elsewhere | A client's writes apply in order, so they would wait for the slow builder's backlog |
| Compare how long builds have waited | All servers seal their first builds together, so that is equal for 40 s |
| **Compare backlog over rate, and move a tablet's waiting builds** | Built. The rows are sent again |

In the simulator, one of three servers has tasks of 500 ms. Of 600,000 rows it built 63,000 if only a queue of 3 s moved tablets, and 48,000 once a much faster member took them at any queue. Its share is 200,000.
**This has not run on separate machines.** A slow member must still receive every file of its tablets, and its own loader still has a fixed part.

## Atomic loads and large updates

`COPY`, `INSERT ... SELECT`, rewrites, `import --atomic` and ingest's first copy still log, stage and execute rows. Their limit of 200 million rows is gone, but no larger transaction was run.
A rewrite passes through one session and its gateway's disk twice, so one of 3 billion rows would take hours and about a terabyte there.

An update of 10 million of 15 million rows, on six local servers beside 250,000 upserts a second, in one run on an otherwise idle machine:

| | Result | Cause |
|---|---|---|
| Slowest dashboard query | 1.35 s; the target is 0.1 | Three replicas execute each row at about 0.8 µs, on 32 cores. Over half of that finds the row again, and a tenth reads the clock twice per row with a program |
| Slowest write | 6.9 s | A concurrent deletion rejects the first attempt. The gateway then repeats the statement while it keeps the interval reserved |

### Files from staged chunks: built, and reverted

The commit "Attach the staged inserts of a transaction as files" has it, with tests. Each replica builds a file from each rowset's worth of staged inserts, outside its writer, and the leader delays its answer to the reservation until those are complete.
The commit attaches a file, or executes its chunks if anything has changed. So it needs no protocol and no format. It passed 200 simulator seeds with atomic loads, and power losses during the commit.

| Why it is not in use | |
|---|---|
| It ignores the write pressure and `--maintenance-rate-limit` | `UnorderedTransactionTest.does_not_outrun_the_flushes` had one suspension of applies with 128 MiB. The cause was not traced |
| Its gain on real processes was not measured | In the simulator, a scan waited for fewer than 8 tasks beside a commit of 400,000 rows |
| It deletes nothing | Updates still need the staging code |

That commit also runs long work on leaders first, and a follower's execution as heavy work. That should cut the wait of scans to a third, but was not measured.

### Not built

| Design | What stands in the way |
|---|---|
| Stage files instead of rows | One session produces under a million rows a second, so saving the servers' time gains little. A dry run would need the rows again |
| Append updated rows whole, and delete the old ones | The commit must still find each old row, and changes 62 bytes per row instead of 15 |
| Merge the changes into new rowsets, and swap those at the commit | At full size, 10 million rows are 3,300 of each tablet's rowset of 262,144, and the outputs are not cached |
| Commit at a future timestamp, and execute before it | The only design under which no scan waits. Blocks inside the locked interval could take the rows early. But a store's timestamps, summaries, flushes and caches all assume that writes arrive in order |
