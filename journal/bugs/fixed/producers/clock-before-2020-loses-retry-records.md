# Clocks before 2020 lost the retry records

**Found by.** The independent check of the fixes to the core.

**Symptom.** A cluster was created with clocks in the year 2000, and restarted with the right time. A producer's resend applied twice.

**Cause.** Expiry times count seconds from 2020, so every earlier record expired at second 0, and the step moved that only to its own end.

**Fix.** Cluster time is never before 2020. Changing the records' arithmetic was rejected, since old log entries must replay as they first did.

**Cost.** A cluster of an earlier version whose time is still before 2020 loses its records once, at the upgrade.

**Test.** `a_resend_applies_once_after_a_start_with_clocks_before_2020` in `tests/scenario/client/cluster_time_test.cc`.
