# Deferring the follower that no majority waits for

**Problem.** With 60 servers on 32 cores, replication alone took 13 to 15 cores for 210,000 small
entries and 100 confirmation rounds a second. A profile put about 45% in sockets and wake-ups, 21% in
the WAL's thread and 15% in the Raft code. One frame per peer and iteration was not enough: a server is
idle between client batches, so nothing accumulates.

**Options.**
- A minimum interval between frames. It delays every write and both legs of every round. Not built.
- One connection for both directions. The profile showed 9% in bare TCP acknowledgements, which replies
  would carry. Not built: after the change below, the estimated gain is 0.4 cores.
- Send at once only to the one follower that completes a majority, and hold the other's messages, its
  syncs and its replies for 10 ms. All groups of a leader pick the same follower where they can.

The last gives up "the faster of two followers". A batch or a query that touches every server already
waits for the slowest server, so it loses little.

**Measurements.** `replication_benchmark`, three runs each, alternating. The virtual machine's CPUs were
contended, which shows in the latencies; frames and syncs fall in the slow runs, because work queues up.

| `wide` | Cores | Frames/s | Syncs/s | Write p50, ms | Write p99, ms |
|---|---|---|---|---|---|
| Neither delay | 14.9, 13.3, 13.3 | 95k, 70k, 114k | 14k, 7k, 20k | 9.3, 32.8, 4.5 | 93, 162, 24 |
| Deferral | 11.7, 12.2, 10.9 | 62k, 59k, 62k | 23k, 16k, 24k | 3.6, 6.4, 3.4 | 19, 39, 13 |
| Deferral and the [commit delay](wal-group-commit.md) | 11.1, 10.8, 10.0 | 59k, 46k, 62k | 14k, 6k, 16k | 3.6, 30.8, 3.1 | 94, 116, 11 |
| The same at 755,000 entries/s | 18.6, 18.0, 17.4 | 100k, 99k, 97k | 12k, 14k, 10k | 9.2, 8.6, 11.6 | 84, 117, 79 |

In `dense`, both delays together took frames from 8.2k to 5.2k and syncs from 2.8k to 1.6k a second, and
raised write p50 by about 0.3 ms (1.04, 1.10, 1.51 against 1.25, 1.39, 1.88).

**Wrong guesses and side effects.**
- I expected half the frames, and at first got 46k to 33k (20 hosts): placement gave each leader two
  disjoint pairs of followers, so two were still urgent. With one follower common to all of a leader's
  tablets it was 20k, against 39k without deferral.
- I expected fewer syncs. There were more, since a server that is less busy batches less.
- The deferred follower usually has the shorter log, so after a crash the other one wins nearly every
  election. Leadership therefore moves on to the first successor afterwards, as it does to a preferred
  leader.
- If the chosen follower stalls, commits take up to 40 ms until the next tick stops deferring.

**What is left.** User time is about 3 microseconds per entry and replica, spread evenly over the code,
probably because a replica is used once in a few milliseconds and is then no longer cached. Prefetching
the whole replica object at each entry point showed no gain (0.85, 1.09, 1.59 user cores before; 0.84,
1.47, 1.28 after; 16 hosts on an overloaded machine), and was dropped. Packing a replica's six small
vectors into one allocation was not tried.

## Deferring at the leader

The first design held finished messages in the transport and the WAL. That saved frames and syncs, but no work per
entry: a tablet gets less than one entry in 10 ms. And a query's confirmation round went to both followers, which made
more Raft messages than the writes did.

Now the leader keeps the entries and sends them every 125 ms or 32 KiB, about ten per message in `wide`. The deferred
follower gets no rounds. If a majority is still missing after 10 to 20 ms, the leader sends what it held. Followers also
apply in batches, on the executor, so that the cache misses on a tablet's state are paid once for many rows. The
transport and the WAL no longer know about deferral.

`replication_benchmark`, `wide` on 16 cores, three alternating runs on a busy disk. Its state machine is trivial, so
this leaves out the gain in apply. Profiles of real servers were too noisy to show that one by itself.

| Deferral in | Cores | Frames/s | Read p50 / p99, ms | Write p50 / p99, ms |
|---|---|---|---|---|
| The transport | 10.2, 10.0, 10.0 | 58k, 58k, 57k | 3.7 / 21, 3.2 / 57, 3.4 / 26 | 4.9 / 22, 4.4 / 58, 4.5 / 27 |
| The leader | 9.3, 9.0, 9.1 | 43k, 42k, 44k | 1.4 / 14, 1.2 / 4, 1.2 / 7 | 3.9 / 73, 3.5 / 33, 4.0 / 35 |

The reads in the second row also choose their snapshot as point reads do (below), which explains most of their gain.
What remains is mostly 15,000 syncs and 125,000 wake-ups a second, which did not change.

**Wrong guess.** The followers' batches first applied on the event loop. With 16 followed tablets in `dense` that
stalled it for 5 to 7 ms at a time.

**Point reads** took the leader's clock as their snapshot, and so waited for the sync of every entry in flight. They
were changed to read just below the first uncommitted entry, which was [a bug](../bugs/fixed/timestamps/later-snapshot-missed-a-commit.md).
