# Two tests each failed once on an overloaded machine (open)

**Found by.** Two concurrent runs of `.ci/run` on 32 cores, at a load average of 80 to 180. Each had one failure among 5,297 tests. Neither showed a loss or a wrong answer, and neither test was changed.

| Test | Failure | Repetitions |
|---|---|---|
| `test_write_that_stops_waiting_has_no_effect`, with `statement_timeout` and one tablet | 40003 instead of 57014 | 56 of its cases passed |
| `test_cancelled_large_commit.py`, after the death of a dry run's client | A scan timed out: "the replica of tablet 4 did not reach a majority in time" | 8 of its cases passed |

**Causes.** Not traced.

- The first [is fixed](../fixed/transactions/interrupted-commit-keeps-retrying.md).
- The second may be a priority inversion. Entries from 32 KiB on were applied in the heavy queue, which gets only the CPU time that the dry runs of other tablets leave.
  A waiting read now moves them to the write pool, as `bulk_write_test.cc` checks. Whether that was the cause is unknown.

**Fix.** None was built for the second.

**Test.** Those two, rarely.
