# Heavy work still misses its targets (open)

**Found by.** [Runs on 24 and 60 machines](../../design/heavy-work-governor.md), and [earlier ones on 12 and on one](../../design/background-transfers.md). No answer was wrong.

| Symptom | Cause | Possible fix |
|---|---|---|
| On 60 machines, four heavy queries use 0.2 to 0.5 cores per server, of about 2 that are idle without them, and take over 30 s. The target is 0.7 of those cores | They wait for the links, and each stage for its slowest server. A task computes nothing while it fetches. With smaller fetches, they used about 0.15 of the idle cores on 24 machines | Let a task consume its inputs as they arrive, and admit whole queries in one order on all servers |
| There they raise the p99 of writes 2.2-fold, and that of all queries 2.6-fold | One interval of 5 s had write latencies above 1 s, which was not traced. The slowest queries were `customer_open` | |
| On 24 machines, eight heavy queries raise the p99 of writes fivefold, and that of dashboards threefold | Not traced | |
| Heavy queries that start together on a server whose heap still grows can delay writes by a second | By the samples: page faults. The governor's budget is of threads, and not of new memory | Bound the growth of the heap per interval |
| On one machine, heavy queries of under a second raised the p99 of dashboards fourfold before the governor | Threads that wake wait for a CPU with a heavy step. Each query also starts on the light threads | `SCHED_IDLE` for steps that take no shared mutex |
| In the simulator, a load through the log still raises the slowest small write tenfold at its start | The loader's window doubles before the leader's has shrunk, and no receiver grants its requests | Offers and grants for requests too |
| Eight heavy queries that start together raised the p99 to 0.9 s for a few seconds | Not traced. The gateway's CPUs were nearly full | |
| By reading: spill files, flushes and merges can fill a slow disk's queue through writeback | Their writes are buffered, so the governor sees the delay of the WAL only afterwards, and flushes and merges are outside its budget | Write spills back within their step |

**Test.** None.
