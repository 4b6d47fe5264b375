# The latest snapshot in one round, and closure in advance

**Replaced in part.** Since 0.5.0 the [timestamp tablet](timestamp-tablet.md) chooses the snapshot. The promises remain.

**Problem.** On 30 servers under writes, a bare round to all of them took 7 ms at p50, and a query that scanned no row 61 ms. A scan first proposed a
timestamp. With a round trip of 3 ms and wall clocks tens of milliseconds apart, some leader had nearly always committed above it, so clients stopped proposing. They then
asked every leader for its clock, which the leader confirmed with a follower, and scanned, for which the leader closed the timestamp with a follower again. That is four
round trips, each of which waits for the slowest of all servers.

## Choosing the timestamp

Only the last option was built. The others were compared on paper.

| Option | Round trips with the scan | Result |
|---|---|---|
| Propose, and let each leader verify | 2, or 6 after a refusal | The previous design. A write that commits while the request travels refutes it |
| Propose with a margin | The same | Servers adopt each proposal, so the next query's margin refutes this one's on any server that is late |
| Propose, and verify by majorities in parallel | 1, or 2 and a wasted scan | Followers know only appended entries, so it is refused even more often. It would gain one round trip on idle tables |
| **The greatest clock of a majority of each tablet** | 2 | No refusals, no estimate of time in the client, and the first round skips the slowest servers |

The scan itself has to wait for every leader. An entry that a stalled leader has stamped at or below T can still commit, and
only that leader or an election can exclude it. Closing time ahead for the leader's own writes does not help: they would be stamped
in the future, and the latest snapshot would have to follow them.

## Closing it

| Option | Result |
|---|---|
| A round per tablet when the scan arrives | A third round trip, and 6,000 Raft messages per query at 3,000 tablets |
| Close the leader's clock when the first round arrives | T is the greatest of all servers' clocks, so it is above nearly every leader's |
| Every frame closes time for all groups of its two servers | No messages per tablet, but T is closed only after a frame has gone each way, and term changes and lost sessions must be ordered with the frames |
| **Voters promise 200 ms ahead** | Closure has two halves. The leader's own stamps need only its clock. Its successors' stamps need a majority, and that half can be settled in advance |

A promise resembles a lease, but nobody waits for it to end: a voter that enters a later term moves its clock past it. So no clock rate matters.
The ceiling that every server already keeps 250 to 500 ms ahead makes it durable without a sync. The price is that an election after a query moves
cluster time ahead by up to 200 ms. A promise is counted from physical time. From the hybrid clock, 16 leadership transfers a second would add 3 s each second.

## Transactions

A commit timestamp is the greatest of the participants' prepares, so one tablet can have shown a commit above every clock of another.
Checking that during the scan would refuse most scans under a steady flow of transactions, and would not serve `get_latest_snapshot`. So a follower says whether it may have
an undecided prepare. It applies lazily, and therefore reads the first byte of each appended command. Such a tablet needs its leader's answer, in the same round.
Under constant transactions the first round thus waits for all leaders again, but stays one round trip.

## Wrong guesses

- A promise was first limited by the ceiling that was durable when the heartbeat arrived. An idle server does not extend its ceiling, so its first promise
  lay in the past. The limit is now the ceiling for which the acknowledgement waits anyway.
- Counting distinct server IDs is not enough. After a wipe, a route names one address twice, and one response held two answers for the tablet.
- An old disk forgets its promises, and the clocks that verification collects were below them. A response to an unverified replica now moves the clock first.

## Removing the safeguards

Each was removed in turn from one build, which ran the directed tests and 150 seeds of the simulator.

| Removed | Directed tests that failed | Seeds that failed |
|---|---|---|
| The majority (one answer counts) | 2 | 22 of 92 |
| The clock's move at a later term | 2 | 0 |
| The need for the leader with an undecided prepare | 1 | 0 |
| The test for unapplied transaction entries | 1 | 0 |
| The leader's wait for decisions | 2 | 0 |
| The last configuration (the committed one is reported) | 1 | 0 |
| The limit at the ceiling; the clock's move for an unverified replica; the vote floor; the leader's term | 0 | 0 |

Random faults find little here, because every frame spreads the clocks, and an election or a restart usually outlasts a promise. The last row showed that, and each of its four safeguards now
has a direct test in `promise_test.cc`, `snapshot_read_test.cc` or `snapshot_quorum_test.cc`, which fails without it.

With the safeguards, 4,899 of 4,900 seeds passed. In the other, all replicas of a tablet kept waiting for their disk check after an outage; it gave no wrong answer.

## Measurements

[separate-machines.md](../results/separate-machines.md#the-third-series) has them.
