# Work permits

## Problem

Reads had six mechanisms of admission. Four divided a server's threads and memory: `ReadQueue`, `ReadMemory`, `QueryMemory` and `TaskAdmission`.

- Any reservation above 1 MiB waited in one queue, behind those of exports and of repeated heavy scans. A scan of a text column needs more than that.
- A scan kept the threads of the dashboards while it expected to need less than 250 ms.
- Heavy reads got half of the threads, whatever was idle, and a load was applied at the priority of queries.
- Under a container's quota the threads' priorities have no effect: once the quota is used, all threads stop until the period ends.

## Design

[work-scheduling.md](../../docs/internals/work-scheduling.md) has the rules. One `Permit` replaces those four.

| Question | Options | Choice |
|---|---|---|
| Classes | Two, with the limit at 20 ms | Then an uncached dashboard of 30 ms would wait for the memory of heavy queries, and would escape the [admission before the snapshot](read-overload.md). So there is a medium class |
| Memory of a permit that changes its class | Keep it in the light account | New permits would carry memory into the heavy class without a bound. It moves to the next account that has room, or starts again, which wastes at most 250 ms |
| CPU time of heavy work | `SCHED_IDLE` | A step that holds a store's mutex would get 0.3% of a contended CPU, and an unprivileged thread cannot return from that policy |
| | The cgroup's own usage counter | It would see the other processes of a container, but needs code per cgroup version, and the simulator has none |
| | **The process's CPU time, sampled every 10 ms while heavy steps exist** | The thread limit alternates around a fractional budget, so it works with one CPU too |
| Loads beside heavy reads | One queue by due time | A load's steps are always due, so a scan with an estimate of 10 s would wait for 40 s. Groups get equal time instead, which is also where a resource group's weight belongs |

## Measurements

`nyala bench --profile dense --rows 4000000 --active-rows 2500000 --write-rate 30000 --query-rate 250 --neighbor KIND`, on an otherwise idle machine. Three servers had 4 pinned
CPUs each, and the gateway 8. **Each figure is one run of 10 to 14 s, with about 1,750 queries per phase at most**, and the first phase includes the builds of views. The two builds
also differ by the move of views into the gateway, so the rows do not isolate this change. Only the runs with permits checked their answers.

| Neighbors | Build | Query p99 alone, ms | Beside, ms | Their rate |
|---|---|---|---|---|
| 8 distinct counts | Bounded results and parts | 7.6 in the next run; 38 while warming | 22 | 32/s, on 1.7 `long-scan` CPUs per server |
| 2 each of distinct counts, joins, sorts and deep pages | Also permits | 10.1 | 20.5 | 87/s. The distinct counts had a view |
| A load into another table | Bounded results and parts | 7.6 | 96 | 730,000 rows/s |
| The same | Also permits | 10.1; 20 after a restart | 50; 63 | 570,000; 670,000 rows/s |

So a load still misses the target of twice the p99, and CPU time is not the cause: the servers used under 3 of their 4 CPUs. Queries wait for the small writes before their snapshot,
whose p99 rose from 8 to between 68 and 87 ms. In the slow-request log, such a write spent up to 10 ms behind the compression of earlier requests in `WriteQueue`, and 9 to 31 ms in its commit, where the
streams to the peers and the WAL are in order of arrival too. The next steps are to let a write pass earlier ones of other tablets in those three queues, or to shrink a load's window while light reads arrive.

`CpuBudget` ran only against a model of a quota, in `cpu_budget_test.cc`, where heavy work gets at least 0.7 of the idle time on 1 to 32 CPUs. Backups, large updates and stalled clients were not measured.

## Wrong guesses

- **Slices of large transactions as heavy work.** Small writes and reads of the same tablet are applied between slices, so they inherited the heavy queue's wait, and two scenarios of
  `long_transaction_test.cc` failed. They stay in the write pool.
- **Bulk applies as heavy work at all times.** Two overload scenarios timed out, because the applies then had fewer threads although no query needed them. They are heavy only for a second after a light read.
- The queues outlived the storage at a shutdown, so a waiting job freed its snapshots too late. `WorkScheduler::drop_work` now runs first.

## What remains

[A later design](background-transfers.md) changes the accounts, the weights in the heavy queue and the bulk applies.

| Work | State | Design |
|---|---|---|
| `QueryAdmission` | Stays, and reads the permits' due times | It delays a query before its snapshot exists, and so before any permit |
| `ReadLimiter` | Stays, and reads the due time of the running step | A device is a third resource |
| The gateway's slots | Stay | Another process |
| Flushes, merges, index builds, copies | No permit. They only reduce the budget | Their tasks take up to seconds, and must first be cut into steps |
| Memory of bulk writes | `FlowController` | |
| Heavy reads under overload | They wait for memory and threads until their deadline. Only 4,096 waiters cause a rejection | Reject a heavy first run when the oldest heavy waiter is older than 250 ms. The client retries that error today, so it needs a final one |
| Resource groups | [Built](resource-groups.md) | |
