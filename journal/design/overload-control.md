# Overload control in the client

**Problem.** [At full size](../results/full-size-with-views.md), index lookups that read the disk held 800 sessions for up to 96 s. Nothing was rejected, the dashboards waited for sessions, and 126 queries/s completed.
By reading, three mechanisms each missed it:

- The [servers' admission](read-overload.md) tracked a batch as one job, and rejected nothing below 128 waiting queries per server. It knew no kinds of queries. Once it delayed a client, each lookup
  asked 60 servers by itself and left its round, which lowered the capacity further.
- A [gateway's slots](statement-admission.md) expire after 0.5 s, so they admit at least 1,024 statements a second, and reject nothing in a pool of fewer than 512 connections.
- The loads of views and the reads at a given snapshot asked neither.

**Decision.** The client library limits the concurrency of each class of reads by the delay that they report. [overload.md](../../docs/internals/overload.md) has the rules. `QueryAdmission`, its request and
its ticks are deleted. Only the chosen design was built.

| Question | Chosen | Rejected |
|---|---|---|
| Where | The client: it knows the plan, sees every resource in the latency, and rejects without a message | The servers: 60 messages per decision, and blind to the links and the gateway. The gateway's statements: a failover looks like an overload there, and a view's hits share a statement with its misses |
| The signal | The queueing delay that servers report, plus the excess of the rest over the plan's cost | A fixed latency: a slow network would drive the limit to its minimum. The least recent latency as the base: under a lasting overload it rises without a bound |
| Classes | Access path, tablets and a level of measured cost | One per plan: 200 uncached panels would each keep their minimum of 2. One for all: cheap reads are rejected with the expensive ones |
| When to reject | While a congested class's backlog does not shrink, and then on arrival | After a timeout: a failover would fail queries, and at 1,700 excess reads a second, 200 ms hold 340 sessions |
| A session's own row streams and distributed queries | A permit from a scan thread, held by a pending call, so that a session's end releases it | Keeping the servers' admission for them |

## Wrong guesses

The simulator showed each of these at three times the capacity.

- **The cost may rise by small steps.** Each sample within 25 ms of a plan's cost counted as undelayed. A growing queue stays within that at every step, so the cost followed it, and row streams took 3.4 s.
  Beyond 64 ms, the cost now rises only with reads that ran beside at most one other.
- **A generous first limit costs nothing.** With 2,048 for cheap plans, each change of a plan's cost level admitted a flood.
  Even 64 did so in one seed of 24, so an unused class now inherits the limit of the congested one that a plan leaves.
- **Any late read shows congestion.** Two slow scans of a lone client lowered its limit to 2 for five seconds. Congestion now starts only above that concurrency.
- **The fetch of a snapshot is no queueing.** On a saturated link it waits behind the responses, and half of the delay was invisible: reads took 1.5 s.
- **A class whose backlog grows is overloaded.** After a stall of all servers, the lookups caught up first while the uncached scans fell further behind, and 321 of those were rejected. The client's whole backlog must not shrink either.

## The gateway's slots

A statement kept its slot while its scan waited. At 3,700 queries/s, a stall of 0.35 s thus filled 512 slots and caused rejections on idle CPUs. A scan thread now lends the slot for as long as it has the read.
Releasing it in the session was rejected: the requests that a saturated scan thread has not read yet would then count nowhere.

## Measurements

One machine of 32 cores. Each figure is one run of 5 to 10 s with `--no-checks`. Other tests and builds were paused, but one stray test process ran during the `wide` runs. No build from before this design was measured.

`dense` with 6 million rows and 250,000 upserts/s:

| Build | Load | Completed/s | Busiest scan thread | Remark |
|---|---|---|---|---|
| The limits and lent slots | 8,000/s | 7,478 | 94% | 125 µs per query, on one thread |
| | 24,000/s on 1,500 connections | 4,417 | 83% | Few rejections: the pool was exhausted at a latency of 340 ms |
| | Uncached, 3,000/s on 30 connections | 2,850, of which 2,270 scans | 95% | |
| | Uncached, 4,000/s on 800 connections | 2,203, of which 1,440 scans | 82% | Rejections took 3.7/49 ms. `track` took 2.8/16 ms, and none was rejected |
| Also up to four feeds, encoding on the pool from 48 KiB on, and repeated rejections in the sessions | 8,000/s | 7,992 | 77% | p50/p99 5.7/23 ms. The six plans hashed to only two threads |
| | 20,000/s on 400 connections | 10,822 | 71%, and 26% waiting for a CPU | |
| | 45,000/s on 1,900 connections | 8,493 | 61%, and 38% waiting | Most of the excess stayed in the client |
| | Uncached, 9,000/s on 30 connections | 3,104, of which 2,480 scans | 57% | |
| | Uncached, 9,000/s on 1,500 connections | 3,353, of which 1,600 scans | 38% | Rejections took 0.4/334 ms |

The three changes of the second build were not measured separately. The servers used the same 16 cores for 2,480 and for 1,600 scans. The likely cause is that scans of 200 ms revert 50,000 writes each, which the simulator does not model.
So scans of all rows that take under 20 ms alone now get down to a quarter of the target delay. **That change was not measured on real processes.**

`wide` with 240,000 rows, no writes and a gateway on 8 CPUs, with the first build:

| Load | Completed/s | p50/p99 | Backends | Scan threads |
|---|---|---|---|---|
| 340 dashboard and 3,400 portal queries/s | 3,734 | 8.5/59 | 1.9 cores | 72 and 87% |
| Four times that, on 900 connections | 4,777 | Seconds, in the client | 2.9 cores | 73 and 69% |

- The second run's limit was not found. The benchmark had only 4 CPUs, and its CPU time was not recorded.
- A scan thread's load there is mostly its rounds, which follow each other without a pause: 41 to 47% is `send`, two thirds of which wakes the servers on this machine. A query's own work is about 85 µs.
  A second feed would double the rounds, so only tables with few tablets get several.
- A backend's profile is flat. Its largest function, listing 3,000 tablets, has 3%. A rejection in the session costs about 150 µs, so a gateway whose CPUs are the bottleneck cannot keep 0.9 of its capacity at three times the load.

## What remains

- A pool only shows its excess if it has more connections than complete in about 0.3 s. One gateway's 2,000 are too few for 10,000 queries/s.
- A scan thread waits for a CPU behind the backends that it wakes, although a third of the CPUs are idle. A higher priority needs privileges.
- Statements that compute for over 0.5 s in the gateway lose their slot, and are not limited.
- Independent native processes with one scan each share no limit. They [now pause](gateway-threads.md) between scans.
- A read that fails or is cancelled gives no sample, so a class whose reads all time out is not congested.
- A statement with several scans, and a distributed query, wait after their snapshot is chosen.
