# A hot row starved a slow statement

**Found by:** The independent check of commits.

**Symptom:** A compare-and-set that took 1.2 s failed with 55P03 while another session incremented its row.

**Cause:** The tablets release reserved keys after 0.7 s without a ping, and a backend sends none while it evaluates the
next attempt.

**Fix:** The client's lease thread pings for three times the duration of the failed attempt, and at most 20 s. A longer
timeout on the tablet would have delayed the release after a crash. The proposal to ping for the whole `commit_timeout`
would let a retry that waits for an advisory lock block other writers until they time out.

**Cost:** Other writers of those rows wait. `slow-statement-starves-and-blocks-writers.md` lifts the limit of 20 s.

**Test:** `test_hot_row_does_not_starve_a_slow_statement` in `tests/sql/transaction/test_statement_attempts.py`.
