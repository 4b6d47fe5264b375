# Merging one-row statements of a gateway

**Problem.** One-row SQL upserts reach 0.42 to 0.47 of the rate of unreplicated PostgreSQL on the same cores. The target is twice.

**Experiment.** The [shared client](shared-client.md) held the one-tablet commits of all sessions, and sent them in bursts, a fraction of a commit's latency apart. A burst shared one system call per server, and there one timestamp fetch,
Raft frame and sync. Each statement stayed a call of its own, with its result, error and cancellation.

| Statements per second, on 8 cores of an idle machine | 64 sessions | 256 sessions | CPU per statement, with 64 |
|---|---|---|---|
| PostgreSQL, unreplicated | 39,979 | 33,385 | 127 µs |
| Three servers, no bursts | 16,752 | 15,635 | 95 µs in the servers and 208 in the gateway |
| Bursts at most 1 ms apart | 16,583 | 18,421 | 99 and 215 |
| At most 2 ms apart | 17,483 | 18,069 | 92 and 199 |

Each is one run of 4 s. With 8 sessions, which hardly share anything, the three runs differed by 14%. The bursts did not change the syncs per statement: 0.18 with 64 sessions, and 0.08 with 256.

**Decision.** Not merged. It adds a delay and a queue for a gain that is no larger than the noise.

## Why merging cannot reach the target

- The session's process takes most of the CPU time, and more than PostgreSQL needs for the whole statement. About 40% of it goes to waiting and context switches, with about eight system calls per statement. The rest of the profile is flat.
- The servers already share frames and syncs among the requests of an iteration. Handling the RPCs is about 7% of their time, which is all that one request for many statements would add to the gain of bursts.

The next step is therefore fewer wakeups of the session per statement. [Pipelined writes](pipelined-writes.md) avoid them for clients that send several statements at once.
