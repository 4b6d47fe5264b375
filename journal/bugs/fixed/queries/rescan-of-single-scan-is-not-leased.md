# A statement's only scan took no lease for its repetitions

**Found by.** The independent check of queries.

**How it showed.** A nested loop failed with 72000 if more than `history_window` passed between two executions of its
inner scan.

**Cause.** A scan that chose the timestamp itself leased it only at its next execution.

**Fix.** It is leased at once if the plan has a nested loop, a recursion or a subplan.

**Cost.** Those statements schedule a lease, which is requested only if they last a quarter of the window.

**Test.** `tests/sql/read/test_function_snapshots.py`.
