# The main job at full size, with takeovers and client views

**Questions.** Does a takeover beat the slowest of 60 real machines, whose stalls no model here knows? Do views in the gateways and shared rounds carry 2,000 dashboard and 20,000 portal
queries a second on 3 billion rows, and what saturates first? What do a lost machine, a lost rack and heavy queries cost now? How long does the load take?
One machine cannot answer these: 60 servers need more than its 32 cores for the writes alone at these rates, and its processes do not stall independently. Each request waits for all servers, so
the smallest cluster that answers them is production's 60.

**Answers.** Takeovers gave no measurable gain. Views carry 1,000 dashboard queries a second, which 0.5.0 did not, but at a p99 of 426 to 754 ms once warm. The portal load collapses,
and heavy queries still stop the dashboards. The load takes 703 s. A rack's loss, 2,000 dashboard queries a second and SQL writers were not run.

## Method

60 tablet servers of 4 cores and 16 GiB in three racks, 6 gateways of which 3 also ran masters, and 2 clients: 304 cores for 51 minutes. `bench/main_job` ran everything.
The table had 3 billion rows in 3,000 tablets, 12 GB on each server, and the portal's two indexes. It was loaded at cluster version 6, so **the indexes had no row numbers**.
Every run had 250,000 upserts/s. Each row below is one run, in this order. Only one run recomputed answers, and its 7 were right. No run had a stale snapshot.

The machines were overcommitted. The median one lost 3 to 6% of its CPU time to other tenants, and the worst one 26 to 59%. An echo of half of the servers took 8 to 13 ms at the median,
and one of all 18 to 46 ms, with a p99 of 51 to 165 ms. A query needs one of each, so its limit here is about 30 ms, with a p99 of 80 to 130.

The last build differed from the product in two ways: it limited only a round's total cost on a server, and neither its rows nor its cost on one tablet, and it read the least ping timeout from a file. 400 ms turns takeovers off, and 3 ms is the product's value.

| Build | Ping timeout | Queries/s | s | `status_board` p50/p99 | Write batch p50/p99 | |
|---|---|---|---|---|---|---|
| 0.6.0, after a restart | | 20 | 60 | 137/3,599 | 119/4,249 | In its last 15 s, 88/351 and 86/658 |
| 0f76d228, with the request log | 3 | 20 | 60 | 180/817 | 260/1,048 | 1,100 elections/s, and no views |
| With the followers' backoff | 3 | 20 | 10 | 180/1,341 | 122/1,837 | Two earlier warm-ups timed out |
| With the client's fixes, after a restart | 400 | 20 | 40 | 126/3,819 | 111/5,476 | Still no views |
| The last, after a restart | 400 | 20 | 60 | 59/330 | 59/165 | |
| | 50 | 20 | 30 | 63/200 | 62/329 | |
| | 3 | 20 | 30 | 65/233 | 69/344 | |
| | 3 | 1,000 | 30 | 596/2,227 | 334/3,069 | The first run at this rate. Answers checked |
| | 400 | 1,000 | 30 | 104/456 | 99/790 | |
| | 75 | 1,000 | 30 | 124/754 | 112/1,146 | |
| | 3 | 1,000 | 30 | 133/426 | 126/589 | |
| | 3 | 1,000 and 10,000 of the portal | 40 | 12,206/39,523 | 655/3,155 | 126 queries/s completed, and 2,853 failed |
| | 3 | 250, beside 2 distinct counts, a join and a sort | 40 | 725/16,652 | 2,067/5,553 | 109/1,159 in the 10 s before those began |
| | 3 | 250, with a power loss of one server at 30 s | 45 | 349/1,423 | 427/1,950 | No query failed. The run was as slow before the loss, so its cost is not visible |

## Three defects that only this size showed

- **Absent pages ended every feed.** A page that was not in memory counted as 1,024 of a round's 262,144 rows, and the first writes after a start touch more than 256 such pages on each server.
  The failure then denied each plan its view for 4,096 scans. Servers scanned 135 million rows/s each instead of 8 million. The cost now has its own limit, and a feed's end does not count against a plan.
- **The clients' detection of silence fed itself.** Each report sent about 37 requests, and it and each response checked all pending reads. Both scan threads of a gateway stayed at 100%,
  all servers then seemed silent, and scans timed out after up to two minutes. Reports now share a tick, the timeout includes the loop's own delay, and long or large reads stay where they are.
  Three of five warm-ups failed before that, and none of eleven after it, but only six of those had the ping timeout of 3 ms, and none of the six followed a restart. No test reproduces this defect or the first.
- **Takeovers without a backoff** ran 18 elections a second on each server. With it, the median server has at most 1.4 and the worst 9.

**A wrong guess.** The first run at 1,000 queries/s seemed to show that takeovers multiply the latency by five under load, and a ping timeout that grew with the cluster was ready.
A repetition with 3 ms was as fast as the runs without takeovers. That first run had probably been loading the slices of `customer_open`.

## What the counters show

Medians of the servers. Their cores were 33 to 54% idle in every run of the last build, so none of these runs was limited by CPU time alone.

| Run | Cores for scans | Rows scanned/s | Read requests/s | File reads/s | Gateways' CPU |
|---|---|---|---|---|---|
| 20 queries/s | 0.15 to 0.21 | 8 million | 440 | 120 to 180 | 23% |
| 1,000 queries/s | 0.32 to 0.36 | 35 million | 590 | 290 | 35% |
| With the portal | 0.98 | 109 million | 251 | 4,536, and 17,568 on the worst | 33% |
| Beside heavy queries | 0.63 | 38 million | 225 | 507 | 24% |

## Next steps

1. **Heavy queries slow the writes first,** to a p50 of 2 to 3 s, and reads wait for those. The cause is not traced. Trace it on a few machines whose data exceeds their memory.
2. **The portal collapses instead of rejecting.** Its lookups read the disk, 800 sessions then wait for up to 90 s, and the dashboards wait for sessions. Measure it with indexes that have row numbers, and bound that wait.
3. **Idle feeds run 70 rounds a second in each gateway.** That is the 440 requests/s above. Six gateways also read the same changes six times. Absent pages count towards the cost that sets the interval.
4. **A view's cause of ending is invisible.** `ViewCache::remove_entry` logs it at debug level, which a gateway cannot enable. It needs a metric.
5. **A round still waits for every tablet.** With the echo's p99 above 50 ms, only a read that needs no particular server can meet the target here, and takeovers did not provide that.

## The load

Half, 90% and all of the 60 loaders had finished after 680, 681 and 703 s, against 52 s for the links. Servers spent 39% of their CPU time in user code and 29% in the kernel, and wrote 65 MB/s to disk.
0.6.0 then started on that data, which tested the rollback at this size.
