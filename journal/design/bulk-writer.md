# The bulk writer

## Problem

Three billion rows took 900 s on 60 machines, which were 44% idle and wrote six times what they kept. The load left 40 tablets under-replicated.

- A batch gave each of 3,000 tablets 6 KB, below the 8 KiB from which an entry is compressed.
- With few tablets, 64 MiB in flight per client filled the server's queue. A server then skips compression, so those entries were not compressed either. I had expected this case to be fine.
- Every batch waited for its slowest server.

## Options

| Option | Result |
|---|---|
| Larger batches | 600,000 rows per submission for 64 KiB per tablet, and each still waits for every server. Not tried |
| Columns per tablet | 120,000 vectors that get three values per batch. Not tried |
| **Encoded rows per tablet, and a queue per server** | Any thread encodes, and one thread copies and sends. It replaced the eight clients of an import |
| A fixed window per server | Sixty loaders with 2 MiB each queue 2 s of work, and a call that times out is logged again. Not tried |
| **A window that follows the latency** | In the model of `send_window_test.cc`, 1 to 60 loaders keep a server busy with a latency below 400 ms |

The first window started at 256 KiB and tolerated twice the lowest latency. Sixty loaders then took their own first burst for the lowest latency, and settled at 569 ms.

2.4 million rows on three servers with TLS, one run each on a busy machine, so only bytes and CPU time count. The new runs ended with about 110 bytes per row unflushed, which add about 30 bytes and 1 µs.

| Per row | 3,000 tablets, before | After | 24 tablets and six loaders, before | After |
|---|---|---|---|---|
| WAL bytes per replica | 393 | 148 | 301 | 138 |
| All written bytes per replica | 479 | 196 | 384 | 176 |
| Event loops, µs | 12.2 | 3.0 | 2.6 | 1.1 |
| Three servers, µs | 27.6 | 15.7 | 17.4 | 12.8 |
| Client, µs | 5.0 | 2.2 | 3.8 | 2.4 |

About 10 µs remain in the write pool, which compresses, and applies on three replicas. That bounds the full load at about 200 s on 240 cores. [Attached files](attached-files.md) would remove most of it.

## Followers

Only a leader keeps the entries that a follower lacks. The other follower trims its log by size, so a lag above `wal_target_bytes` needs a copy after the next change of leader. A follower whose link is the bottleneck reports no write pressure, and nothing slowed the load for it.
I did not trace the 40 tablets, so this is a likely cause and not a proven one.

| Attempt | Result with a follower whose link carries a fifth of the load |
|---|---|
| The lag as a write pressure for all writes, unless the follower is slow | It fell 1.3 times the WAL behind. The load had saturated its link, so it counted as slow |
| Only for large writes, unless it is stalled | It fell 1.5 times the WAL behind. A queue of 4 MiB on its link made it count as stalled |
| **Only for large writes, whatever its delays** | Below half of the WAL |

A stream of small writes is never slowed, so a sick server still delays only its own tablets. A follower that is left behind for its write pressure still falls behind, since waiting for it could take longer than its copy.
