# The shared WAL

**Problem.** 60 nearly idle servers share one disk, and the same code must carry hundreds of megabytes a
second in a bulk load. A sync cost about 120 microseconds of CPU and at least 4 KiB of writes.

**Commit delay.** A client's batch reaches a server twice: from the client, and about half a millisecond
later from a leader. That made two syncs. With a fixed delay before each write, on 20 hosts:

| Delay | Syncs/s | Write p50 |
|---|---|---|
| None | 8,240 | 1.85 ms |
| 0.3 ms | 5,330 | 1.70 ms |
| 0.7 ms | 5,030 | 1.98 ms |

These are the quietest of three runs each, on a shared machine; in the others p50 was up to 15 ms whatever
the delay. The delay costs less than its length, because the second arrival no longer waits for a whole
sync. A client that waits for each write would only lose, so the log delays only while more records
usually follow, and by half its mean write time. With 60 hosts it saved about 0.9 cores by itself
([table](deferred-follower.md)), which is within the spread of the runs. Between the quietest runs, syncs fell
from 24,000 to 16,000 a second.

**Format choices**, made on paper:

| Question | Choice | Reason |
|---|---|---|
| Writes in flight | One | Only the last batch can be torn, so any later header proves damage |
| Checksum | Per record, seeded with its position and a salt per run | One entry can be read back alone, and recycled segments need no clearing |
| Partial last block | Padded, never rewritten | A torn rewrite could damage acknowledged records |
| Entries that pin a segment | A spill file per segment, keeping their positions | Rewriting them into the log repeats for every segment, and changes every index |
| Index in memory | 8 bytes per entry | Scanning a segment per lagging group would read it dozens of times |
| Segment size | 256 KiB to 64 MiB, following the write rate | Two 64 MiB files for each of 60 idle servers are 7.7 GB |

**Limit.** Three hosts took 920 MB/s in all, with a write p50 of 3.1 ms and a p99 of 20 ms (8.1 and 32 ms
in a second run). The disk does 1.2 GB/s of synchronous writes with `dd`. A loaded row took about 340
bytes of WAL, so three replicas on that disk end near 1.1 million rows a second. In 64 KiB blocks such
data shrank 1.8 times with zstd level 1 (216 MB/s) and 1.56 times with level -3. The WAL itself does not
compress: that would run on the event loop, and once per replica.

**Compressing large writes.** The leader now compresses each write of 8 KiB or more once, on a pool thread and
together with its validation, and the log and the peers get that payload. Requests still reach the log in arrival
order. Loading 8 million rows into 3 servers on 16 cores, three alternating runs on a busy disk:

| | WAL bytes per row and replica | 1,000 rows/s | Idle CPU |
|---|---|---|---|
| Before | 302 | 724, 765, 700 | 43% |
| zstd level 1 on the executor | 162 | 1,013, 1,083, 989 | 13% |

The load is now bound by CPU, a fifth of it in zstd. Compressing in the client was rejected on paper, since it
would cap a single producer near 600,000 rows/s.

**What a sync costs.** On ext4 without a journal, each synchronous overwrite is three requests to the device: the
data, the inode with its new modification time, and a flush. `O_DSYNC`, a separate `fdatasync` and segments that
were or were not filled with zeros all blocked three times per write.

**Sharing the disk with flushes.** A model wrote 32 KiB synchronously every 2 ms, while two processes wrote about
75 MB/s of files and synced them in parts. Its p99 in three alternating runs:

| Part | No files | 4 MiB | 1 MiB | 256 KiB |
|---|---|---|---|---|
| p99, ms | 1.4, 1.5, 1.6 | 3.8, 3.7, 3.8 | 1.9, 1.5, 1.7 | 2.5, 1.3, 1.0 |

Data files now sync every MiB instead of every four. On a file system mounted with `discard`, removing a 64 MiB file
stalled the model for 10 to 17 ms. Truncating it in steps first gave more stalls of about 8 ms, and was not adopted.

**`wide` is now limited by its disk.** With the CPU 30% idle, a write still took 26 ms at the median. In 6 s of a full-size
run the device was 98% busy with 38,000 write requests a second, 30 of them in flight, for 9,400 syncs. A sync took 5.4 ms,
against 0.5 ms on the idle disk, and a write waits for the sync in progress and then for its own. WAL threads also spent 0.9 ms
per sync waiting for a CPU. Spacing the syncs of a server while they are slow might shorten that queue by a third, but would
add as much to every write on a disk that is merely slow. It was not built.

## A limit on the sync rate

`wide` kept its disk at about 40,000 requests a second, with a third of the CPU idle. Two runs on different 32-core machines switched among these settings
about every second, so each cell has 2,000 to 2,500 writes and 200 to 300 queries. The second machine lost more CPU time to other tenants. p50 / p99 in ms:

| Setting | Run 1: write | Run 1: `status_board` | Run 2: write | Run 2: `status_board` |
|---|---|---|---|---|
| Unchanged | 18 / 42 | 19 / 38 | 29 / 79 | 32 / 69 |
| 200 syncs/s per server | | | 27 / 63 | 29 / 60 |
| **150 syncs/s** | | | 24 / 65 | 25 / 61 |
| 125 syncs/s | 16 / 29 | 18 / 30 | 24 / 51 | 26 / 51 |
| **No commit delay** | 19 / 34 | 20 / 32 | 23 / 55 | 24 / 45 |
| No hedging to the deferred follower | 17 / 37 | 18 / 32 | 23 / 44 | 25 / 42 |
| One call in flight per client and server | 19 / 41 | 17 / 34 | 28 / 55 | 21 / 40 |
| Time slices of 0.3 ms for the loop and the WAL thread | 21 / 49 | 21 / 38 | 27 / 73 | 29 / 56 |
| Pools under `SCHED_BATCH` | | | 24 / 55 | 25 / 51 |
| The leader sends entries only between its syncs | 21 / 42 | 22 / 40 | | |

In run 2, the rows from "No commit delay" on also had 150 syncs/s.

The limit is a setting and not a feedback loop, because a server cannot tell a shared queue from a slow disk, where waiting only adds latency. A local
cluster knows that its servers share a disk, and divides 9,000 syncs a second among 16 or more. That figure suits this disk and is only a default.

The cost shows where the disk has no queue. Six servers with 75,000 upserts/s, a tenth of `wide` at its highest rate, held that rate with the limit in three runs.
Their write p50 was 8.2 to 8.8 ms on 2.4 to 2.7 cores, against 3.7 to 4.3 ms on 3.0 to 3.5 cores for an earlier build without it or merged writes.

The commit delay is deleted. Its removal did no harm here, nor in `dense`: 3.7 / 9.6 ms for writes without it, and 3.8 / 10.0 with it. Hedging stays, because
it is what bounds a commit when the chosen follower stalls. Short time slices helped `dense` (3.4 / 7.3) and hurt `wide`.

The target of 25 ms for `status_board` remains missed. A query waits for the writes before its snapshot on all 60 servers, so it takes about as long as a write.
