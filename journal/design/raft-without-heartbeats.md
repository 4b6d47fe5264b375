# Raft without per-group heartbeats

**Problem.** 3,000 groups with a heartbeat every 500 ms send 12,000 messages a second when idle, and
still take 1.5 s or more to notice a crash. The targets are 0.5 cores for 60 idle servers and a write
stall of 300 ms.

**Options**, compared on paper:

| Option | Objection |
|---|---|
| Per-group heartbeats, batched per peer | Few frames, but the work per group remains, and so does the timeout |
| Idle groups sleep, and wake on demand | Two protocols, and a rule for who notices that a sleeping leader died |
| Monitor servers only | Raft relies on heartbeats to repair every lost message, so each loss needs another repair |

**Choice.** Monitor servers only. A frame carries a session number, which changes whenever messages
may have been dropped, and both ends then resynchronize the groups that they share. A leader that steps
down says so. A hung disk makes the whole server count as down, so it needs no rule per group.

**Result.** 60 idle hosts with 9,000 replicas use 0.22 cores and write nothing (`replication_benchmark`,
`wide_idle`). In simulation, with syncs of up to 2 ms, all of a killed server's groups have a new leader
within 100 ms, in at most 8 WAL blocks per server, and within 1.3 s after a pause. On a machine whose
load average was 75 to 105 on 32 cores, 12 real servers had a longest write stall of 0.58 s after
`kill -9` and 1.38 s after a pause, at a median acknowledgement of 40 ms. The overload itself made no
peer count as down.

**What simulation found.** The first 60 seeds passed; a few thousand found these:
- Replay cleared a tablet's entries at a gap in the indexes. A released spill file leaves a gap after
  entries that are still valid, so recovery reported a healthy log as damaged.
- Ticks started only after the first WAL write, and only ticks retried a failed allocation. A server
  that started on a full disk never joined. Starting the ticks earlier caused the next bug: the trimmer
  wrote a spill file whose name the start-up cleanup then removed.
- A read of several tablets was granted for a replica that had meanwhile been replaced by an older
  checkpoint. This one was a wrong answer.
- In the whole-cluster simulation: a member that had missed its creation never voted, so a group stayed
  leaderless with two of three voters up.

**Do the tests notice a missing safeguard?** Each was removed in turn. The last column is the first of
200 seeds that failed.

| Removed | Text scenarios | Directed simulation | Random faults |
|---|---|---|---|
| Sync before an acknowledgement | caught | | 10 |
| Sync before a vote, and the wait for the ceiling | | caught | 12 |
| Restart above the ceiling | | caught | 2 |
| Adoption of a peer's clock | | caught | 1 |
| The confirmation round | | caught | 3 |
| The check of a proposed timestamp | | caught | 1 |
| The vote floor of a rebuilt replica | caught | | 42 |
| The follower's bound on the commit index | caught | | 2 |
| Commit in the term before a round counts | caught | | missed |
| Counting replicas only for the current term | caught | | missed |

Random faults miss the last two, which need several leader changes at exact moments.
