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
- **The fetch of a snapshot is no queueing.** On a saturated link it waits behind the responses, and half of the delay was invisible: reads took 1.5 s.
- **A class whose backlog grows is overloaded.** After a stall of all servers, the lookups caught up first while the uncached scans fell further behind, and 321 of those were rejected. The client's whole backlog must not shrink either.

## What remains

- Independent native processes with one scan each share no limit. The servers' admission covered them. A delay between one client's scans would too, but would also slow a lone client on a slow server.
- A read that fails or is cancelled gives no sample, so a class whose reads all time out is not congested.
- A statement with several scans, and a distributed query, wait after their snapshot is chosen.
