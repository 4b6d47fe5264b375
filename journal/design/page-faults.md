# Page faults set the tail latency

**Problem.** `dense` used a fifth of the machine, yet the p99 of writes and queries was three to five times their
median. The performance page blamed WAL syncs on the shared disk. That was a guess, and mostly wrong.

**How it was found.** A CPU profile shows where time goes, not what stalls. So I grouped the samples of each event
loop into uninterrupted runs. In 12 s of a 3-server run, the eight longest runs (10 to 22 ms) were all in the kernel,
clearing a huge page for an ordinary allocation: a WAL batch, a socket buffer, a new allocator page. Scan threads
spent another 80 ms of every second there. In a virtual machine the host has to back the page as well, so one
fault took about 10 ms. Every write and query waits for every server, so a few faults a second decide the p99.

Two things made faults frequent. The table and its history grow. And mimalloc returned free memory to the kernel
after a second, so short-lived buffers faulted again and again.

**Options.**

| Option | Verdict |
|---|---|
| No huge pages | Not built. Scans take 22% longer ([scan-memory-access.md](scan-memory-access.md)), and the same bytes still fault |
| Fault in the whole memory limit at start | Not built. An idle server would hold gigabytes |
| Keep freed memory, and fault in the next chunks on a background thread | Chosen |

mimalloc cannot say which addresses it will use next. But it takes the lowest free 32 MiB chunk, so the thread
allocates a few blocks of that size, frees them at once and populates their addresses with `MADV_POPULATE_WRITE`,
which changes no contents.

**Result.** 3 servers on 8 cores, 12 million rows, 125,000 upserts/s and 60 queries/s for 36 to 40 s. One run each,
on a machine whose other cores and disk were busy. The two parts of the change were not measured apart.

| p50 / p99, ms | Before | After |
|---|---|---|
| Acknowledgement | 4.0 / 35.6 | 3.2 / 10.5 |
| `status_board` | 6.3 / 46.7 | 4.6 / 28.0 |
| `all_time` | 10.4 / 54.4 | 6.9 / 11.8 |
| Profile samples in faults on scan threads | 1.0% | None |

One stall of unknown cause set that p99 of `status_board`: three of its four 10 s intervals had 14 to 18 ms.

**Cost.** Up to an eighth more resident memory, at most 256 MiB, and free memory that stays resident for 10 minutes.
A server of `wide` grew from 590 to 670 MB. Neither applies near the memory limit, or with a limit below 1 GiB.

**Also tried: pinning servers to cores.** 16 servers on 16 cores, with the affinity changed every 10 s in one run:

| Cores per group | Server cores | Acknowledgement p99, ms |
|---|---|---|
| 16 (no pinning) | 6.7, 7.6, 6.0 | 37, 76, 13 |
| 4 | 6.4, 5.8, 6.0 | 34, 32, 18 |
| 1 | 5.7, 4.6, 5.5 | 55, 35, 43 |

Pinning saves up to a quarter of the CPU time, probably in cache misses, but shows no gain in latency. It was not adopted.
Lowering the priority of scan threads was tried the same way on 60 servers. That machine was saturated, so the queries
fell behind by seconds and the writes gained nothing.

## The prefaulter by itself

`dense` at full size for 20 s, with and without the thread's work, which also gives the heap its huge pages. The two ran at the same time,
three times, on a machine that other jobs overloaded.

| | With | Without |
|---|---|---|
| Scan ns per row | 3.76, 3.99, 3.91 | 4.56, 4.31, 4.59 |
| Cores of all servers | 3.93, 3.69, 4.50 | 4.18, 3.96, 4.54 |
| Acknowledgement p99, ms | 38, 30, 17 | 42, 30, 17 |
| `status_board` p99, ms | 46, 41, 20 | 50, 34, 23 |

It stays, because it makes scans 7% to 18% cheaper. Any effect on the tail was hidden by the machine's load. Huge pages without the
prefaulting were not measured again.
