# Admission of statements in a gateway

**Problem.** With `max_connections = 5100`, 5,000 pgbench sessions that upserted one row at a time fell to no commits, and got unknown outcomes.
Each waiting session wakes for timers, pings and progress queries, so latency cost CPU. Thousands of runnable processes then left little for the
[shared client](shared-client.md) and the servers.

| Option | Result |
|---|---|
| Coarser timers for waiting sessions | Tried with the shared client: about 50 commits/s |
| A limit on calls in the shared client | Not built. The sessions' timers and timeouts would run while their calls wait |
| A limit around each call of a session's client | Not built. It omits planning and the first use of caches, which all new sessions do at once |
| **A limit from a statement's first hook to ReadyForQuery** | Built. A waiter has started no timeout of the cluster, and wakes once |

The queue is a ticket semaphore without a lock, since a preempted lock holder would stall everyone. Waiters end the slots of slow and blocked statements, so
a statement needs no rule for what it may wait for. The default is at least half of the default `max_connections`, so that stalled statements delay others by one expiry there.

## Measurement

Guarded one-row upserts. The gateway, three tablet servers and pgbench ran on 6 cores that other work shared. One run each.

| Sessions | Before, per second | After, per second |
|---|---|---|
| 64 | 13,400 | 13,100; 11,400 |
| 1,500 | | 10,500 to 11,000 |
| 5,000 | 1,250 for 4 s, then below 110, and 0 after 20 s | 10,100 to 11,000, from the first seconds on |

## Rejection

The queue first rejected nothing, so past the capacity latency grew until the clients ran out of connections.

| Option | Result |
|---|---|
| Reject every statement that waits long | Not built. The 5,000 writers above wait 0.5 s each, and worked in 0.6.0. A transaction would lose its work, and an operator could not cancel anything |
| Reject only after the timeout | Not built. At three times a capacity of 3,700/s, the excess would hold 1,500 connections, and each admitted query would wait nearly 200 ms |
| **Reject reads outside a transaction block after 200 ms, and on arrival while that keeps happening** | Built. The queue then holds what ends in 50 ms |

10,000 connections need no pooler: `max_connections = 2000` costs a gateway 41 MB more than 1,000, and 300 sessions took 1.7 MB each.

## What remains

- Logins and exits take no slot. The 5,000 logins took 27 s. When those sessions all disconnected, the last statements took up to 11 s, and none failed.
  The exits' CPU time is the likely cause, which was not profiled. No test shows it: the effect is only a latency on saturated CPUs, and the simulator has no gateway.
- Statements that each take more than 0.5 s are not limited.
- **Overload was not measured on an idle machine.** One run offered 12,000 queries/s on 900 connections to a gateway on 2 CPUs that other work also used. It completed 1,470/s and rejected 1,630/s,
  after 40 ms at p50 and 201 ms at p99. The rest queued in the client for seconds: with 512 statements running on saturated CPUs, the rejections waited for a CPU too.
  A limit that follows the gateway's CPU use would probably help. So would rejecting on arrival before the slots are full.
