# Review of takeovers

An independent reading of [takeovers](../design/takeovers.md), of the redirection of writes, and of the pacing of large writes by a follower's lag.
It found no lost write and no wrong answer. Each defect below has a test that failed before its fix.

## Defects

| Defect | Trigger | Fix |
|---|---|---|
| Followers queried each other forever: 4,800 frames a second in an idle group of three, instead of 36 | One request, and a leader that is closer to its followers than they are to each other. Each had ended its attempt when the other's query restarted it | Only the first query after a client's request starts attempts |
| A destroyed client was read and written | A connection closes, and the client is destroyed while the failures of its calls wait in the loop's queue | A tracked call checks that its detector exists |
| A server crashed | A request without a leader's address, for a dropped replica whose last leader the transport has forgotten after 10 minutes | An attempt requires a leader that is up |
| A scan that prefers followers took 2 s instead of milliseconds, and was resent to the silent follower at each tick | All other replicas are avoided | The last choice is then the leader |
| A read-only user could make a server allocate about 60 times the size of a request, which may have 256 MiB | Millions of tablet IDs | A request has at most 1 MiB, and all waiting ones 4 MiB |

A sixth was found by reading, and its test was written with the fix: a resigning server or a learner expected a transfer that it never requested, and so could hold its write queue for 25 ms.

The first fix costs no latency. Over 18 seeds of `frequent_stalls_of_all_servers_delay_few_requests`, the batches' mean p99 was 62.3 ms with it and 62.6 ms without.

## Promises

| Promise | Why it holds |
|---|---|
| Raft safety | A takeover calls the ordinary `start_election`, after `can_lead`. Bids decide only who campaigns. A vote's log position sets `next_index`, and never `match_index` |
| Exactly once, and in order | A moved write that was in flight counts as ambiguous, and keeps its sequence number and first attempt. One that overtakes another is rejected for its predecessor. Held writes are always a suffix of their queue |
| Closed timestamps | `advance_term` moves the clock to the greatest limit, and votes wait for the clock upper bound. A read that waits for an election is closed again under the new leader epoch |
| Cluster time | Limits start from physical time, so their leads do not add up |
| Order of timestamps | A held write has its fetch. One whose fetch was abandoned fails |
| Prepares and decisions | A step that is pending at two leaders names one attempt, and the tablet's record answers the second. The coordinator counts the unanswered call as a possible effect |
| Unverified disks | Such a replica neither bids nor replies |
| Membership changes, splits | Bids count under the candidate's configuration, as votes do. The successors of a split are ordinary groups |
| The timestamp tablet | Fetches need no leader |
| Version 6 | The new message kinds need a server that has seen version 7. The frame's new bits were unused, and release 0.6.0 ignores a vote's position. It reports no load, so no relief is offered to it. This was read, and not run against that release |
| Who may ask | Any authenticated role. A request moves only a leader that is silent for a follower, within the burst limit |
| Pacing | It rejects before the proposal, so a rejected write is not applied |

## Changed tests

| Test | Verdict |
|---|---|
| The known stall of a server without CPU time | Stricter: the same schedule, and now a requirement |
| `leadership_returns_in_one_batch_after_a_restart` | As strict, for the new design. It also checks the delay before the return |
| `MinCommitTimeTest`, without takeovers | As strict. Its leader must stay 20 ms slow |
| `a_lower_replication_factor_removes_the_replica_that_is_down`, without takeovers | As strict, but see below |
| `failover.txt` | It had lost the rejected append, which `failover_without_vote.txt` covers again |
| The other Raft scenarios and the traffic fixture | No check changed |
| The known timeout during moves, with 200 trials instead of 40 | It still requires the failure |

## Open

- **Lowering the replication factor to 1 or 2 within a second of a power loss can keep the lost replica.** With takeovers on, the test above leaves four of six tablets without a majority, until that machine returns.
  The removal checks only that the remaining voters count as up. That is older than takeovers, but a write no longer waits until the failure is known. A round among the remaining voters before the removal would shorten the window to a round trip.
- **The p99 limit of `frequent_stalls_of_all_servers_delay_few_requests` is within its noise.** Over 24 seeds the batches' p99 ranged from 50 to 77 ms, against a limit of 75 ms. So any change of the schedule can fail that test, and one intermediate state of these fixes did.
- A follower answers a request only once all of its tablets have an outcome. One tablet without a majority delays the client's move for the others by up to 250 ms.
- The allowance for a large frame ends with the next frame. By the code, a large part that follows a small one on a slow link can still count as silence.
- One follower's silence suffices. The others vote even if they hear the leader, so a broken link between a leader and a follower can cost an election, if a client asks then.

## Runs

All had the fixes, and no seed failed.

| Run | First seed | Seeds |
|---|---|---|
| `nyala-simulate --faults stalls` | 9100000, 9400000 | 60, 100 |
| With `kill power_loss restored_disk wiped_disk graceful_restart` | 9200000 | 40 |
| With `one_way_partition connection_reset clock_jump deposed_leader timestamp_voter_move client_crash` | 9300000 | 30 |
| With each seed's own faults | 9500000 | 80 |
| `keep_the_same_promises_with_frequent_takeovers`, in `replication_test`, with over 5,000 takeovers | 5000 | 300 |

No real process and no sanitizer ran.
