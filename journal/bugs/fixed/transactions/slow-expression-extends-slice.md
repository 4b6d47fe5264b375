# A slow expression extends a slice to 128 rows

**Found by** the SQL tests under ASan, where three of `test_cancelled_large_commit.py` timed out.

**Symptom.** During the dry run of a large commit with a slow condition, the test's writes did not get an answer within 1 s that showed that dry run, in 120 s of attempts.
Writes to other keys and the cancellation wait for the end of a slice.

**Cause.** A slice should end after 100 ms, but its time was read only after each batch of 64 rows, and counts from the first reading. An expression can take any time per row.
The instrumentation only made that visible. The execution had the same fault, with batches of 32 rows.

**Fix.** The dry run and the execution read the time at each row that has an expression. No result depends on where a slice ends, so it needs no version gate.

**Wrong guess.** The queries after the cancellation were expected to be those that time out. It was the wait for the dry run.

**Cost.** One more reading of the clock for each such row, outside the event loop. One row's expression still cannot be interrupted.

**Test.** `an_expired_slice_ends_after_one_row_with_an_expression` in `src/storage/write/operation_evaluator_test.cc`. Under ASan, 3 of the 7 tests of that SQL file fail without the fix, and none with it.
