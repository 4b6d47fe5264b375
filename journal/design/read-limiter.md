# Scans that share a saturated disk

**Problem.** In [`cold`](cold-at-full-size.md), `status_board` had a median of 0.1 s and a p99 of 1.6 to 2.0 s, and writes a p99 of 155 ms. The targets are 1 s and 50 ms.

| Cause | Evidence | Change |
|---|---|---|
| The device serves requests in order of arrival, and 32 threads each queued up to 2 MiB | By calculation 25 ms, which a write waits four times: for the WAL, its flush, a page list and a key page | At most 8 MiB of large batches run per device. The others wait in order of their reads' due times |
| A scan got further workers only on idle threads, and within half of the memory for reads. One heavy scan took both | Scans whose elapsed time equalled their CPU time of 0.8 to 1.3 s, with 70 to 100 MB reserved and 80 MB free | In the long-scan pool, it also counts the threads of much later reads. Its first four workers may use 7/8 of that memory |
| A view read up to 512 absent pages one at a time before it gave up, under the mutex of its feed | By reading the code | 32, on a server whose data exceeds its cache |
| Each decoded page took the lock of the shared heap twice | 23% of the context switches | The threads' object caches hold those objects too |

| Rejected | Why |
|---|---|
| `ioprio_set` | It orders only the requests that the kernel still holds, and needs a scheduler that NVMe devices lack by default |
| Fewer threads for scans | Cached scans need them |
| Admitting one rowset in 128 to the cache, instead of one in 16 | One run loaded 14,000 page lists a second instead of 3,400, although it also read 2.7 times the bytes |
