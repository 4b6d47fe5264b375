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
