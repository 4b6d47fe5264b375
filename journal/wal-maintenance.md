# The spike in `wide`

**Problem.** Every run of `wide` had a latency spike 30 to 50 s in, near a peak of disk writes.

**How it was found.** A tenth of `wide` has the same load per server. Sampling each thread's written bytes and the files in the data
directories showed three bursts, all from trimming the WAL, and on all servers at once:

| Seconds after the load began | Event | Scaled to 60 servers |
|---|---|---|
| 62 to 82 | The load's segments are a minute old, so every replica is asked to flush | 280 flushes and 250 MB a second, against 25 and 20 |
| 82 to 85 | Those segments are removed | 11 GB, on a file system mounted with `discard` |
| Throughout | A new segment of 16 MiB is filled with zeros at full speed | As many bytes as the log itself |

An [earlier change](failover-stalls.md) had spread the flushes over 40 s, which was too short, and had missed the removals.

## Choice

- A segment's age demands flushes only at 200 s. Tablets flush on their own after 60 to 180 s, at independent times.
- Released segments are reused even if they are larger than needed. Surplus ones are removed one at a time, at random intervals of 16 s on average.
- The zero fill advances at twice the log's rate, and the log may take the file before it is complete.

The cost is that a lightly loaded server keeps up to 200 s of WAL instead of 100 s, and reads it at a restart. It replays no more than before at worst,
since 256 MiB of unflushed writes still cause flushes.

## Result

`wide` at full size on 32 cores, one run of 80 s each. The three changes were not measured apart, but the first two bursts fall in different intervals.

| Seconds | Before: MB/s written, discarded | Before: p99 of writes, `status_board` | After: p99 |
|---|---|---|---|
| 5 to 20 | 192, 0 | 48 to 55, 40 to 48 | 41 to 84, 40 to 75 |
| 25 to 30 | 411, 1 | 126, 92 | 56, 59 |
| 45 to 50 | 193, 2,679 | 248, 201 | 80, 59 |
| The whole run | 257, 256 | 125, 95 | 56, 53 |

What remains is the steady queue of syncs: see [the shared WAL](wal-group-commit.md#a-limit-on-the-sync-rate).
