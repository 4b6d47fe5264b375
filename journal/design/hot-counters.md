# Hot counters

## Problem

Every increment can overflow, so its vote locked its keys. With a round trip of 3 ms, batches that share four counters committed 41 times a second, against over 900 for assignments. One row with `RETURNING` reached 33, because the gateway read it and then wrote it with a compare-and-set.

## Increments

| Option | Why not |
|---|---|
| Skip the check, and let an overflow fail at the execution | One tablet would fail after the others have committed |
| Decide by the stored value whether two votes conflict | A replica may skip a dry run, so no other entry may depend on one |
| A fixed headroom, with a budget that each vote saves | Needs a new field in the saved state, and gives up a part of every type's range |
| **Share keys by the form of the operations, and check a bound in the dry run** | Chosen. A failed bound is an ordinary no, which stays queued until its abort |

The bound needs no new read path. The dry run starts with four updates per cell, by +B, -B, -B and +B, where B is the sum of the magnitudes of all queued increments and the greatest assigned value. Floating-point columns use half of their range, because roundings add up.
Magnitudes are conservative: increments in opposite directions count as if they added up. That matters only within B of a limit, where the next attempt locks the keys and is exact.

Three things that I first overlooked:

- **A write of one tablet has no vote,** and could run before a prepared increment that has not counted it. Parking it behind every sharing vote would starve it, or make all younger votes conflict. It waits only for the earlier ones. The later ones count it.
- **One conflict would start a convoy.** The loser's exclusive reservation makes every other commit conflict and reserve in turn. So reservations share keys too.
- **The exact attempt must not share.** Writes that are parked behind its reservation would count toward its bound, and it would fail forever.

The flag is in the operation group, so the log and the saved state carry it without a new format version. The client sets it only at cluster version 7, which proves that every replica can read it. The leader does not check its own gate, which can lag after a restart and would fail a valid statement.

`tests/models/test_shared_increments.py` explores one cell with four writes, every commit timestamp and every order of decisions. It finds an overflow after a vote if later writes are not parked, if parked or ordered work is not counted, or if an assignment skips the bound.

## RETURNING

| Option | Why not |
|---|---|
| Read the row at the commit timestamp | Parked writes share a timestamp, so two would return one value. The read could also fail after the commit |
| Return the old row, and compute the new one in the gateway | A second evaluation that must agree with the tablet's |
| **The tablet's evaluator returns the new values** | Chosen |

The result is formatted after the commit, and an error must mean no effect. So it applies only to plain columns that are not stored as text, without a conversion of the encoding. It is limited to plans with one source row: with more, one row can fall back to a read, and clients rely on the order of the results.
Only a statement's first attempt uses it, which also covers rows above 16 KiB.

## Results

Commits per second of 32 pgbench sessions on six servers with a round trip of 3 ms. Each is one run of 3 s on an otherwise idle machine, with a checked sum.

| Statement | 0.6.0 | Now | p99 in ms, before and now |
|---|---|---|---|
| Increment four rows | 54 | 1,662 | 628; 22 |
| Upsert 200 rows with increments, four of them shared | 52 | 1,143 | 643; 35 |
| The same with assignments | 1,434 | 1,456 | 29; 27 |
| A block that increments two of four rows | 82 | 662 | 491; 65 |
| Increment one row with `RETURNING` | 37 | 2,270 | 918; 22 |

The last row is the gain of returning at the commit, and the others that of shared keys.

## Not done: ordered waits in blocks

A block with `RETURNING` on a hot row still marks, reads and commits in sequence, and its waiters poll. A queue would have three parts:

1. A mark that must wait stays in `RowMarks` as a waiter, with the timestamp of its first request. `RowMark` has that form already, with `MarkAction::kNone`.
2. The oldest waiter of a key gets the priority when its holder commits or its 0.1 s end. Today the latest priority wins.
3. The leader holds the reply until then, as `reservation_wait.cc` does for reservations, and the gateway's backoff is deleted.

That bounds the tail, but each block still needs four round trips after its predecessor, so the estimate is only three times today's rate. It changes which owner a log entry admits, so it needs a flag in the entry, and `tests/sql/transaction/test_row_marks.py` encodes today's priorities.
