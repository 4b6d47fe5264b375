# One broken link blocked `TRUNCATE`

**Found by:** the independent check of recorded histories.

**Symptom:** With one link between tablet servers broken, `TRUNCATE` failed with 40003, and the table was unavailable until
the link returned.

**Cause:** The recovery of transactions learned relays only from the routes of a table, which [do not exist at that
time](truncate-after-replica-moves-never-ends.md).

**Fix:** The replicas in the list of participants relay for each other. That needs no call to the masters.

**Test:** `a_truncation_finishes_with_a_broken_link` in `tests/scenario/master/ddl_enforcement_test.cc`.
