# A burst of distributed joins stopped completing

**Found by** the independent review of the code below SQL.

**Symptom.** 48 sessions each joined two tables of 400,000 rows, on three servers with 256 MiB. In turn they took about 6 s.
Together, at most one finished in 40 s.

**Cause.** Every task started at once, and failed only after it had fetched its inputs or built its state. The client sent it again within
100 ms, without any record of its size. The rejected tasks took the CPU time of the one that was allowed to continue.

**Fix.** `TaskAdmission` starts a task once its memory is reserved, in the order of the queries. A task that cannot outgrow its reservation
is queued again by the server, with four times the size that it had reached. It cannot be rejected within its reservation, so it is repeated a few
times at most. New tasks have a further eighth of the reads' memory, in which light ones finish.
No message has changed.

| Option | Why not |
|---|---|
| Reserve the limit of one task for each | Only two tasks would run at once, and a dashboard's join would wait for a report |
| Suspend a task that cannot grow | The suspended tasks would hold the whole share, and none of them could finish |
| The client sends the size of the inputs | It says nothing about scans and aggregations, and needs a new cluster version |
| Order by snapshot | Long transactions would starve new queries |

On 32 cores with a load of about 55 from other work, in one run each, with a timeout of 40 s:

| 48 sessions | 0.5.0 | Now |
|---|---|---|
| The join | 0 results; peak 462 MiB | 48 in 15.9 s; peak 168 MiB |
| `GROUP BY` with 400,000 groups | 5 results | 48 in 7.2 s |
| A window with 400,000 result rows | 0 results | 48 in 38.6 s |

**Cost.** Under overload, a task's first run can be wasted. On a quieter machine, the burst of joins took twice as long as the same joins in turn.

**Test.** `tests/process/cluster/test_concurrent_query_memory.py` and `src/tserver/exchange/task_admission_test.cc`.
