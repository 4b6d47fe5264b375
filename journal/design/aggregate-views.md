# Views instead of corrected cache entries

**Problem.** With [corrections](scan-cache-corrections.md) and [margins](moving-bounds.md), a query of the mix still took 1.3 ms of scan CPU per server in `dense` and 0.9 ms in `wide`.
The targets need about 0.6 and 0.25. No function had over 9%, because every step was repeated for each scan:

| Share of the scan threads, `dense`; `wide` | Work |
|---|---|
| 12%; 15% | Opening each tablet's snapshot, pruning its blocks and matching entries |
| 16%; 9% | Reading the same changes again for each plan and each concurrent scan |
| 10%; 18% | Decoding, correcting, encoding and merging whole entries |
| 4%; 5% | Reading groups again that had lost their maximum |
| 45%; 31% | Reading blocks: `customer_open`, and the plans whose corrections failed |

**Roofline.** A server of `dense` leads 41,667 writes a second, so at 4,000 queries/s a query follows 10 changed rows. Each costs about five dependent cache misses, 0.5 µs.
A repeated aggregate therefore needs about 5 µs, plus 1 ns per value of its result. Nothing in that depends on the number of tablets, blocks or rows.

**Decision.** A server keeps one live aggregation per plan and set of tablets, and each scan moves it to its own snapshot and bounds.
[scan-cache.md](../../docs/internals/scan-cache.md#views) has the rules. Corrections and margins of entries are deleted. Entries of unchanged blocks remain for the scans that no view serves.

| Question | Chosen | Rejected on paper |
|---|---|---|
| Who finds the changes | The scan, from the undo. Writes pay nothing, and neither do followers | The writer, which has the row in its cache. It would have to load the pages of columns that it does not write |
| Snapshots out of order | A step leads from one scan's snapshot to the next, also backward | A timestamp per change. It needs every version of a hot row, and the inverse of each store's timestamp map |
| Retracting an extreme | The best 64 values of each group | 16. The threshold only rises, so after 10,000 random updates above it about 5 would remain, and a group would run out once in 250 turnovers |
| Retracting a distinct value | One byte per group and value, with a hash table for the carries | A hash table of pairs: 17 bytes each, and `depot_join` has up to 1.8 million |
| The build | In the short-scan pool, ahead of later scans | In the long-scan pool. After a failover the server is overloaded until it has its views, so that pool would starve |

## Measurement

One server with the tablets, rows and writes that a server of `dense` leads, at 1,000 queries/s. Both versions ran at the same time, at a load average of 93 on 32 cores, and every checked answer was right.

| | Scan CPU per scan | Scans completed per second |
|---|---|---|
| fdebf22f | 1,325 µs | 614 |
| Views | 411 µs | 1,055 |
