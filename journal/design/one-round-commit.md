# Committing in one durable round

This is a design with a model. Nothing of it is built.

## Problem

A SQL batch takes five round trips: a fetch, the prepares and the commits. At 3 ms that is 24 ms against 13 for a native batch, and it meets the slowest leader twice. Each tablet also logs two entries, so that a batch over 1,000 tablets per server reaches a seventh of the native rate.

## Protocol

The coordinator already promises a [minimum commit time](minimum-commit-time.md) m in most prepares. A vote is *timely* if it is a yes, its prepare timestamp is at most m, and the prepare has the new flag `commits_implicitly`. Any other yes is *late*.

**An attempt has committed at m once all its votes are timely.** The timestamp is known beforehand, so a recovery needs only the kind of each vote.

| The coordinator has | It does |
|---|---|
| Only timely votes, and m is issued | Answers the client, and sends `kCommit` at once without waiting |
| Only yes votes, one of them late | Today's commit, at the greatest prepare timestamp. It answers after the execution |
| A no, a timeout or a cancellation | Sends `kAbort`. It reports "no effect" only once a tablet has logged that or voted no, and otherwise `OUTCOME_UNKNOWN` |

| Entry | An unfenced tablet | A fenced tablet |
|---|---|---|
| The coordinator's `kCommit` | Applies it | Ignores it, as today |
| The coordinator's `kAbort` | Applies it, which retracts its vote | **Ignores it, unless it is the home** |
| `kForceCommit`, and a new `kForceAbort` | Applies it | Applies it |

The home recovers as today. It fences itself and then the others, and a fence aborts an attempt that has no vote. Each reply now also says whether the vote was timely.

| The replies | The decision |
|---|---|
| One has committed | Commit, at that timestamp |
| One has aborted, or has no record | Abort |
| All are timely | Fetch until m is issued, and commit at m |
| All are yes, and one is late | Abort |
| One is missing | None |

The home logs the decision, and sends the one that its log holds. The other participants only ask the home. A commit's record stays until all have the decision, and a coordinator ID is idle only after that, so a session uses two IDs in turn.

## The model

`tests/models/test_one_round_commit.py` explores every order of votes, messages, a crash of the coordinator, expired records and one or two recoveries, on two and three tablets. The tablets agree on the decision and its timestamp,
the client's result is true, and no state without a further step has an undecided tablet. Each of these changes gives a counterexample:

| Change | Result |
|---|---|
| A fenced participant applies the coordinator's abort | The recovery has counted that vote, and commits |
| A fenced tablet applies the coordinator's commit | The recovery has seen a late vote, and aborts |
| The client is answered after a late vote | The recovery aborts |
| A commit's record expires early | Another participant takes that for an abort |
| A recovery aborts without a reply | The client may have its acknowledgement |
| The coordinator reports a failure before any tablet has logged it | All votes may be timely |

The model has no timestamps, splits or lost home. It takes a tablet for a linearizable log.

## What the model leaves to the code

- **A vote must be a function of the log.** A replica may skip a dry run today, and answer a fence before it has ended. So the flag is only for prepares that promise m, which excludes staged chunks, marks and DDL, and that have fewer than 10,000 checked rows. A fence of such a prepare gets no early reply, and a held no counts as an abort.
- **Row counts.** An early answer needs the outcomes without the execution. An upsert without a guard always counts, and a checked row whose key is locked has its dry run's outcome. So does a shared increment of an existing row. For a guarded upsert whose count the client sees, the coordinator waits for the commit's reply: four round trips, because the gateway still sends it without the second fetch.
- **Later requests.** A read after the answer has a snapshot above m, and waits for the decision like any other. So does a write. A checked write of the same key would conflict, so a prepare must carry its client's decisions that are still unacknowledged.
- **One entry per server.** The leader need not propose a decision at once. It adds it to the tablet's next entry, or logs it alone after 1 ms or when a read waits. That removes the second entry from a busy tablet, and is the larger gain in throughput.
- **Versions.** The coordinator sets the flag only at cluster version 8, and `kAbort` keeps today's meaning for attempts without it.

## Blocking

| Failure | Today | With one round |
|---|---|---|
| A participant has no majority, and the coordinator runs | It aborts after 1 s | The same: any other tablet logs the retraction |
| The coordinator is lost | The home decides | The same, but it usually commits |
| The coordinator and a participant are lost, and no other has a decision or lacks a vote | Blocked | Blocked. The window is the same, because the decision is sent at once |
| The home has fenced the others and then lost its majority, and the coordinator returns without a decision | It aborts | Blocked until the home is back |

The last row is new, and needs a coordinator that stalls for 0.7 s as well as the loss of the home. It disappears if a fence first asks the coordinator's host whether the attempt is still running, or if the home fences the others only after 1 s more, when a live coordinator has aborted.
Neither narrows the third row, which needs the decision in a group of its own, and so the second round again.

When an operator declares a participant lost, the recovery counts it as timely, so that an acknowledged commit survives on the other tablets. The model shows that a reported failure then needs two tablets that have logged the abort.
The coordinator therefore waits for all aborts during its second of grace, as today, and accepts a single one only after that. If the home is lost, the survivors cannot tell a participant without a vote from any other tablet.
So each prepare must carry the number of participants, and they commit if all but the home are timely.

## Rejected

| Option | Why not |
|---|---|
| The commit timestamp is the greatest prepare timestamp | It is unknown once a participant is lost, and two recoveries could choose different ones |
| The coordinator never aborts after it has sent all prepares | One participant without a majority would block all others, which today takes two failures |
