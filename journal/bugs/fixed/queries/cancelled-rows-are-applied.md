# 57014 for applied rows

**Found by:** The independent checks of commits and of drivers, as leads.

**Symptom:** With `nyala.atomic_commit = off`, 2 of about 96,000 cancellations gave 57014 although the rows were
applied.

**Cause:** The commit reported its applied rows only with its own errors. PostgreSQL raises a cancellation itself in other waits, such as for
the replay of DDL after a tablet has rejected some of the rows. That schedule gives 57014 for an applied row every time. It is unknown whether the two original cases had it.

**Wrong guess:** The driver's own `DEALLOCATE ALL`. Without prepared statements and DDL, about 640,000 inserts under a stream of cancellations
gave 57014 for 146,000, and none of their rows was stored.

**Fix:** Once a row may have been applied, PostgreSQL's errors also become 40003 with the row counts.

**Cost:** None.

**Test:** `test_a_cancelled_commit_per_row_reports_its_applied_rows`.
