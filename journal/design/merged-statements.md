# Merging one-row statements of a gateway

**Problem.** One-row SQL upserts reach about half the rate of unreplicated PostgreSQL on the same cores. The target is twice.

**Experiment.** The [shared client](shared-client.md) held the one-tablet commits of all sessions, and sent them in bursts, a fraction of a commit's latency apart. A burst shared one system call per server, and there one timestamp fetch,
Raft frame and sync. Each statement stayed a call of its own, with its result, error and cancellation.

| 64 sessions and three servers on 8 cores | Statements per second | Servers' CPU per statement | Gateway's |
|---|---|---|---|
| No bursts | 7,590 | 98 µs | 228 µs |
| Bursts at most 2 ms apart | 8,309 | 88 µs | 212 µs |
| At most 20 ms apart | 8,088 | 90 µs | 223 µs |

Each is one run on a machine with other load, so the differences may be noise. On all 32 cores of that machine, bursts gave 3,517 and 3,799 against 4,052, and PostgreSQL 8,068 at 129 µs.

**Decision.** Not merged. It adds a delay and a queue for a gain that could not be shown.

## Why merging cannot reach the target

- The session's process takes most of the CPU time, and more than PostgreSQL needs for the whole statement. About 40% of it goes to waiting and context switches, with about eight system calls per statement. The rest of the profile is flat.
- The servers already share frames and syncs among the requests of an iteration. Handling the RPCs is about 7% of their time, which is all that one request for many statements would add to the gain of bursts.

The next step is therefore fewer wakeups of the session per statement. [Pipelined writes](pipelined-writes.md) avoid them for clients that send several statements at once.
