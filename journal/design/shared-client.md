# One shared client per gateway

Every SQL session had its own client, with a TLS handshake and a connection to each server, its own pings and its own timestamp fetches.
950 new sessions cut one-row upserts from 25,000/s to 500/s, and a server paid a wakeup, a read and a write for every statement.

## Where to cut the client

| Design | For | Against |
|---|---|---|
| The whole `Client` in one process, behind a remote interface | One set of routes and timers | Every call of the interface needs an encoding, and the gateway uses about 25. Routing, retries and merging of all sessions run on one core. The process holds every commit's state, so its restart makes outcomes unknown. Not built |
| A relay of TCP streams | Small | One connection per session and server remains |
| **A multiplexer of calls** | New methods need no change. It holds no state that an outcome depends on, so its failure is a lost connection, which every protocol already handles. Encoding, decoding and merging stay on the session's core | Each session keeps its routes, and finds a new leader by itself |

The multiplexer answers two things itself. All sessions that wait for a timestamp share the next fetch, and all that ping a server share one ping.
Batching needs no message format: the calls of one loop iteration share one system call per server, and the server already groups the confirmation rounds, fetches, appends and syncs of one iteration.

Details that were not obvious:

- An error must keep its meaning. `kUnavailable` means no effect, so the multiplexer reports errors per call, and closes a session's channel with that code only if no other call of it went out on another connection.
- One connection now carries the bulk loads of all sessions, and is closed at 1 GiB of backlog. So large requests wait in the multiplexer, where small ones of other sessions pass them.
- Row streams have their own threads and connections.
- PostgreSQL signals sessions and workers at the same time at a shutdown, so the process drains for 3 s.
- A restarted multiplexer knows no server, and the masters may be down. A session names its servers in a fetch whose predecessor got no answer.

## Measurements

One-row guarded upserts with pgbench, on three servers with fsync and one gateway. The machine had a load average of 40 to 150, so rates are noisy,
and only large differences count. CPU is in µs per statement, and includes the logins of runs of 3 to 16 s.

| 64 sessions, alternating | Statements/s | Backends | Shared client | Servers |
|---|---|---|---|---|
| Upserts before | 5,962; 3,336; 5,841 | 394; 441; 289 | | 221; 212; 163 |
| Upserts after | 8,896; 3,953; 7,653 | 259; 401; 207 | 39; 49; 29 | 147; 181; 110 |
| Point reads before | 13,297; 4,857 | 214; 389 | | 88; 141 |
| Point reads after | 14,871; 3,878 | 191; 408 | 33; 46 | 69; 117 |
| Unreplicated PostgreSQL, one run: upserts; reads | 7,760; 39,759 | 229; 58 | | |

| 900 new sessions on 6 shared cores, one run each | Upserts/s | Backends | Servers |
|---|---|---|---|
| Before | 61, then none, with unknown outcomes | 91,440 | 5,561 |
| The shared client alone | 312 | 17,520 | 517 |
| **With fewer wakeups** | 11,515 (6,875 with 64 sessions) | 309 | 56 |
| With aligned timers instead | 8,967 (6,131 with 64 sessions) | 445 | 89 |

**The wrong guess was that connections cause the collapse.** Waiting does. A session polled for interrupts every 10 ms and ticked every 25 ms, and the
event loop woke twice for each, because it finished every wait with a timer. So latency cost CPU, which raised latency. Now a wait of 20 ms or more has one
wakeup, the poll shares that of a tick, and the ticks follow the session's latency up to 100 ms. These three were not measured separately.

## What remains

- **Thousands of busy sessions still collapsed**, until [admission](statement-admission.md). On those cores, 5,000 fell to no commits within 25 s, with unknown outcomes. The profile showed timers and wakeups:
  a new session has no latency yet, and its route ticks, pings and progress queries do not adapt.
- The reverted commit "Align the timers of waiting sessions to a period that grows with their number" put all timers of a session on one grid of up to 400 ms.
  5,000 sessions still fell to about 50/s, and 2,500 ran at 500 to 3,900/s. There the one call thread ran for 2.6 s and waited 5.9 s for a CPU, although
  the cores were 27% idle. A higher priority for it changed nothing. Next: let it push a server's health to the sessions, so that they need no timer, ping or
  progress query; admit a bounded number of calls per server; wake sessions through shared memory.
- A backend's profile is flat. Of a point read, the kernel has 47% (20% in context switches), the extension 23% and PostgreSQL 20%. Such a read sleeps twice where
  PostgreSQL's sleeps once, and also needs the shared client and a server. That makes about 5 times PostgreSQL's CPU, where half its rate allows 2.
- A server still handles one request and one log entry per statement. Merging the one-row commits of a tablet would need a new message.
- Atomic batches are unchanged: 44 ms against 9 ms natively, and `status_board` 10.9 against 5.0 ms (`smoke`, 40,000 rows/s, one run). The benchmark's batch is up to
  four statements of five round trips each, so three times the native latency needs fewer rounds than two-phase commit has. A large `UPDATE` still blocks whole tablets.
