# The gateway's CPU time per query

**Problem.** A dashboard query took about 1.7 ms of CPU time in the gateway, and a point read five times PostgreSQL's ([shared-client.md](shared-client.md)).

The figures are CPU µs per statement from pgbench, with three servers and 24 tablets. The virtual machine had a load average of 30 to 80, and equal runs differed by 30%.

## Prepared queries

PostgreSQL planned every execution of the queries with a time window, which was about 40% of a session's profile. It compares estimated costs, and a generic plan
assumes that a range has a third of the rows. But a scan translates its parameters in each execution, so the plans were the same.

| Option | Result |
|---|---|
| `plan_cache_mode = force_generic_plan` | Not built. It loses `$1 IS NULL OR ...`, and join orders that depend on a parameter |
| Plan both forms each time, and return the generic one if they agree | Not built. It doubles the planning of unnamed statements |
| **Remember the nodes of the five custom plans, and give an equal generic plan their cost** | Built |
| Parameterize unprepared statements | Not built. It needs a second plan cache with all of PostgreSQL's invalidation, and the extension's hooks are only about 7% of such a statement |

## Wakeups

| Change | Effect |
|---|---|
| The shared client delays a small scan response for up to 3 ms, until the session's last one | A session woke once per server. A wakeup costs about 20 µs in each of the two processes |
| An index lookup calls every server at once | A stream kept 16 calls in flight: 16 for 6 servers, and four rounds for 60 |

| Two sessions, prepared; session and shared client | Before | After | Changes that apply |
|---|---|---|---|
| `status_board` | 1,069; 461 | 528; 428 | Generic plan, delay |
| `top_customers` | 1,074; 392 | 613; 370 | The same |
| `customer_summary` | 822; 477 | 388; 349 | The same |
| `find_by_code` | 969; 656 | 504; 386 | Delay, one call per server |
| A point read | 272; 87 | 197; 81 | None, so a quarter of each difference is the machine's load |

The fixed cost is not most of the 1.7 ms. `late_by_hour` returns 3,350 rows and takes 3,500 µs in its session, of which about 60% are PostgreSQL's output functions and libc.

## Point reads

| 64 sessions; the client and all servers on 4 cores | Reads/s | Session | Shared client | Servers |
|---|---|---|---|---|
| Unreplicated PostgreSQL | 29,300; 30,800 | 71; 71 | | |
| Nyala | 8,400; 10,300 | 224; 198 | 41; 36 | 91; 78 |

That is 0.3 of PostgreSQL's rate, where the target is 0.5. No function has over 2% of a session's time outside the kernel. A read sleeps twice, and each time
returns to cold caches. A tenth of a server's time is the first access to a block in `mi_malloc`.

On 8 shared cores, 5,000 sessions that connected at once read 12,100 to 15,300 rows a second, against 9,100 and 9,600 with 64. None failed. Their logins took 19 s.

`SCHED_BATCH` for the sessions, so that they do not preempt the shared client, changed nothing: 6,400 and 8,200 reads a second against 7,700 and 7,400.

**Huge pages for code were a wrong guess.** They cut unreplicated PostgreSQL's read from 71 µs to 56 and 45. But with two gateways side by side, a session's read took
232, 220, 161 and 126 µs with them, and 251, 254, 161 and 126 without. That is about 3% of all CPU time, for code in which `perf` finds no symbols.
The reverted commit "Keep the gateway's code in huge pages" has them.

| Not built | Estimate |
|---|---|
| The shared client puts its fetched timestamp into a session's scans | One sleep of three, and about 100 µs per dashboard query |
| Shared memory instead of the Unix socket | At most 30 µs per read. The two context switches remain |
| Answering prepared point reads in the shared client, without their sessions | The only design found that reaches 0.5. It needs PostgreSQL's protocol, privileges and output formats there |
