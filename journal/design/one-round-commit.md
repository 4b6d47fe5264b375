# Committing in one durable round

## Problem

A SQL batch took five round trips: a fetch, the prepares and the commits. At 3 ms that was 24 ms against 13 for a native batch, and it met the slowest leader twice.
[The manual](../../docs/internals/transactions.md#one-round) has the protocol that was built, and [another entry](cheap-commit-entries.md) the work on throughput.

## The model

`tests/models/test_one_round_commit.py` explores every order of votes, messages, a crash of the coordinator, expired records and one or two recoveries, on two and three tablets. The tablets agree on the decision and its timestamp,
the client's result is true, and no state without a further step has an undecided tablet. Each of these changes gives a counterexample:

| Change | Result |
|---|---|
| A pinned participant applies the coordinator's abort, or a recovery commits without pinning | The recovery has counted that vote, and commits |
| A fenced tablet applies the coordinator's commit | The recovery has seen a late vote, and aborts |
| The client is answered after a late vote | The recovery aborts |
| A commit's record expires early | Another participant takes that for an abort |
| A recovery aborts without a reply | The client may have its acknowledgement |
| The coordinator reports a failure before any tablet has logged it | All votes may be timely |

The model has no timestamps, splits or lost home. It takes a tablet for a linearizable log.

## Changes from the first design

| First design | Built | Why |
|---|---|---|
| A fenced participant ignores the coordinator's abort | Only a pinned one does, and a recovery pins only after all have answered with timely votes | The first design added a case of blocking: the home waits for an unavailable participant, loses its own majority, and the returning coordinator cannot release the healthy ones. The pin costs a recovery one more round |
| A tablet that is declared lost counts as timely. Prepares carry the number of participants, and a failure needs two logged aborts | It counts as a no, and tables with one replica take two rounds | A deleted tablet may also be a dropped one that never voted, which only the masters could tell. Its rows of that commit are lost anyway. The others lose theirs only if the coordinator also died between its answer and its next message |
| A new step for a recovery's abort | A flag on the coordinator's | Recoveries, logs and older steps keep their meaning |
| A prepare carries its client's unacknowledged decisions | Not needed | The commit precedes the next prepare on the same connection. 200 commits that each checked the rows of the previous one had no conflict |
| The decision rides on the tablet's next entry | [Not built](cheap-commit-entries.md#decisions-that-ride-on-the-next-entry) | A reader would wait longer, for at most a seventh of the loop's time |

## What the model left to the code

- **A vote must be a function of the log.** A replica skips a dry run if a later entry aborts it, so that search follows pins too. The pin must not depend on the vote: a first version pinned only timely ones, and a replica that skipped
  would have applied an earlier abort than the others. A first fence may still be answered during a dry run, as "perhaps timely". The pin is not. A dropped tablet on a full disk, which checks no rows, refuses it.
- **The coordinator can learn of a commit while it aborts.** A repeated prepare or an abort may be answered with "committed". It used to take any such reply for a fence and to try again, which would now apply the rows twice.
- **A truncated table answers nothing.** If every tablet is deleted, no abort can be logged. The coordinator therefore counts the requests that may have prepared each tablet, and knows the outcome if one has none.
- **A blocking client does not run between calls.** It writes the commit before it returns, but could not repeat it to a new leader, whose reads would then wait for the recovery. So the early answer is an option. A gateway's session runs its client until
  the next request arrives, and before any statement but a write. Ingest uses it only while it has a backlog. A write that computes for long directly after such a commit is the remaining gap.

## Measurements

SQL upserts of 200 rows over 48 tablets on three servers, in one run each:

| Latency | Two rounds | One round |
|---|---|---|
| One idle machine, 20 statements a second | 20.8 ms | 15.1 ms |
| The same, back to back | 19.9 ms | 12.5 ms |
| Round trips of 10 ms, beside other load | 64.5 ms | 38.6 ms |

Guarded upserts are unchanged, at 21 and 62 ms. Ingest was not measured.

## Blocking

| Failure | Two rounds | One round |
|---|---|---|
| A participant has no majority, and the coordinator runs | It aborts after 1 s | The same: any other tablet logs the abort |
| The coordinator is lost | The home decides | The same, but it commits if all have voted in time |
| The coordinator and a participant are lost, and no other has a decision or lacks a vote | Blocked | Blocked. The window is the same, because the decision is sent at once |
| The home has fenced the others and lost its majority, and the coordinator returns while a vote is missing | It aborts | The same |
| The same, but every tablet has voted yes | Blocked if it sends the commit, and released if it has already timed out | Blocked, if the home was lost between its pins and its decision |

## Row counts

A guarded upsert, a blind `UPDATE` and `ON CONFLICT DO NOTHING` report a count that depends on the other commits below m, so they still wait for the execution. That includes the benchmark's batches.

| Option | Why not |
|---|---|
| Lock their keys, and take the dry run's outcomes | Streams with shared hot keys would conflict |
| Predict the outcomes on each tablet that has no other work on those keys | With skewed keys, a batch of 1,000 rows shares some with the batches in flight, and would still wait for most servers. Not measured |
| A leader executes a known decision before it is logged | Conflicts, parked writes and the bounds of increments all depend on the position of the decision in the log. It would save a sync, but not the second visit of the slowest leader |

## Rejected

| Option | Why not |
|---|---|
| The commit timestamp is the greatest prepare timestamp | It is unknown once a participant is lost, and two recoveries could choose different ones |
| The coordinator never aborts after it has sent all prepares | One participant without a majority would block all others, which takes two failures |
| A thread of each session repeats the commit | It cannot know what the session's own loop has received, so it would repeat every commit of an idle session |
| A new leader asks the home for its undecided prepares at once | A fence aborts the attempts that are still voting, which is when takeovers happen |

A review suspected that a leader which discards the writes of a dropped tablet reports an unchecked vote as timely. It answers every prepare with an unknown outcome, which `tablet_state_test.cc` shows.
