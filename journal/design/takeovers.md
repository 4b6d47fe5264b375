# Taking over from a stalled leader

**Problem.** On 60 shared machines some server is stalled for 20 to 100 ms at most moments, and every batch and query waits for every leader.
A follower needed 400 to 875 ms to replace a leader, so no stall ever led to an election. The protocol is in [replication.md](../../docs/internals/replication.md#takeovers).

Unless they say otherwise, figures are virtual time, from `takeover_test.cc`: round trips of 3 ms, syncs of 1 ms, and 100 batches and 100 queries a second, each of which involves every leader.

## Who detects

| Option | Verdict |
|---|---|
| Followers, by heartbeats every 2 ms | Not built. It costs messages while nothing waits, and clients would still have to find the new leader |
| The client asks the followers after every slow call | Not built. It saves one wait of about 4 ms, but a long scan then costs four calls and eight frames instead of a ping |
| Each fan-out compares its own servers | Not built. It needs code in every kind of request, and a request to one server has nothing to compare with |
| **The client's server pool pings, and then asks the followers** | It sees every call of every kind. The evidence is relative, because its times are percentiles of recent calls to all servers |

A percentile per method is needed, or long scans would slow the detection for writes. The ping's timeout comes from the fastest method, and not from the pings alone, since many of those go to stalled servers.

The followers' own query decides. Its round trip to the leader runs beside the exchange of log positions that replaces the pre-vote, so the confirmation costs 4 ms more.

## What each step gained

The slowest batch during one stall of 100 ms or more, where a batch normally takes 11 ms:

| Step | ms |
|---|---|
| No takeover | The whole stall |
| Takeover; the candidate answers when it has won | 29 to 46, usually 37 |
| It answers as it starts the election, and holds what arrives meanwhile | 24 to 37, usually 28 |
| The followers wait for two round trips instead of 1.25 | 25 to 42, usually 31 |

The first figure already has three changes that were not measured alone. A vote names the voter's last entry, which saves the deferred follower's rejection and probe, two round trips. Followers keep 250 ms of entries
in memory, which saves a read of the WAL. A leader that had to turn to its deferred follower stops deferring, so only the first entry waits for a stalled one.

## Results

Twelve servers with three tablets each, all stalled for 3% of the time. Latencies are p50/p90/p99 in ms.

| | Batch | Query |
|---|---|---|
| No stalls | 11/14/15 | 7/10/11 |
| Without takeovers (six tablets each) | 12/65/98 | 9/60/94 |
| With takeovers, in the last five builds | 12/24 to 27/48 to 66 | 8 to 9/18 to 21/44 to 61 |
| A model with detection after 10 ms and no other cost | 10/-/47 | 10/-/47 |

The p99 is made of a dozen events in 40 s, so it varies with the schedule. In traces, most were two stalled replicas of one group. An early build with six tablets on each server had 93 and 68 ms, which was not traced.
On six servers, the loss of a machine delays the slowest request to 32 ms, and its return to 23 ms.

Real processes ran alternately for 10 s each: 12 servers on one machine, `--round-trip-ms 3`, 36 tablets, 1.2 million rows, 100 batches of 300 rows and 100 queries a second. All checked answers were right.
The new build lacked the last change to the return, and also had views in the client. Latencies are p50/p99 in ms.

| `--stall-fraction` | Batch, 0.6.0 | Batch, new | `status_board`, 0.6.0 | `status_board`, new |
|---|---|---|---|---|
| 0 (5 s) | 11/13 | 11/16 | 12/13 | 13/14, without an election |
| 0.03 | 11/100 | 11/69 | 12/100 | 13/71 |
| 0.03 | 12/107 | 12/71 | 13/109 | 13/71 |
| 0.03 | 13/169 | **15/464** | 14/185 | **17/348** |

Both versions were slower in the last pair, with as many elections as before. The machine and its disk were shared, but the cause was not found. The target of 50 ms is missed on real processes.

## Wrong guesses and failures

- **Bids were frozen at first,** so that both followers would choose alike. But a follower that wakes from its own stall answers before it has read its leader's last appends. Both then campaigned, and the split vote cost 107 ms.
  A changed log now renews the bid, and the better of two rivals campaigns again at once.
- **1.25 round trips of silence were too few** on links whose delay varies tenfold: a healthy leader was replaced about once in 20 s. Two cost 2 ms more.
- **A fast network made time slices look like stalls.** With 60 real servers on 32 cores, 3,000 queries a second and no fault, 4,018 elections ran in 8 s. All waits together were about 9 ms there.
  A follower now waits at least 7 ms, and longer after each takeover whose leader was back within 10 ms. That was checked in simulation only.
- **A slow server as a candidate** took leaderships that it then had to give back. It now only votes.
- **The return cost as much as the stall:** 33 ms. The old leader's rejection waits for the other tablets of its request, a write that was waiting for its timestamp still went to the old leader,
  and the deposed leader named no successor for a round trip. Resending the whole queue at once gained little, since it still waited for the later attempts. Each write now follows by itself, which gave 22 to 26 ms.
- **A follower behind a link of 20 MB/s deposed a healthy leader during a load.** Parts of 256 KiB arrived 13 ms apart, which it took for silence. Each frame now excuses the time that another as large needs at 10 MB/s.
- **The typical round trip alone lags an overload by seconds.** With links at a third of the needed capacity, 18 tablets had 25 to 42 takeovers in 40 s. With the last tick's round trips too they had 13, and the backlog drained as fast as without takeovers.
- **The closed timestamp limit was expected to be the problem.** It starts from physical time, so 18 elections a second keep the clock at most 200 ms ahead, and the clock upper bound is at least 250 ms ahead, so no vote waits for a sync. Nothing was changed.
  The clock then stands most of the time, which may explain part of the queries' higher median. That was not isolated.

## Placement

A deposed leader asks for its groups again after a second, all in one tick. Two a tick had made every batch for 3 s meet a transfer.

An exponential delay of the return was rejected on paper: where all machines stall alike, all would wait for long, and the first follower, which has the longer log, would collect the leaderships of its neighbors.
So the long-term decision is the [slow server detector's](slow-servers.md). It compared only peaks, which are alike once every machine has some stalls, and now also compares how often a tick meets a pause.

The capacity of 1.5 shares is what the loss of one of three racks needs. At first every follower with capacity took all that it could from a server above its own, which then took most of it back.
That server now counts its excess itself, and reports it only after 2 s.

## What remains

- **Two stalled replicas of one group set the p99.** No election helps there. The chance grows with the number of server pairs that share a group, so fewer distinct groups per server, or five replicas, would lower it.
- The threshold tables of the slow server detector, the client's circuit breaker and its hedge races were kept. A takeover sees only a server that answers no ping, and they cover slow disks, slow scan threads and packet loss.
  A stalled WAL could join the takeover, if a leader withheld its replies to pings and queries while a sync is overdue.
- The masters do not move timestamp voters off slow servers. `choose_timestamp_voters` could rank by that. Three of five answer meanwhile.
- Reading at the greatest acknowledged timestamp would avoid the wait for two stalled replicas. It was not modeled.
- The tasks of a distributed query wait for a stalled server. Each backend of a gateway detects a stall for its own writes.

## At full size

The [run on 60 machines](../results/full-size-with-views.md) has the figures, the defects that it showed and the next steps.
