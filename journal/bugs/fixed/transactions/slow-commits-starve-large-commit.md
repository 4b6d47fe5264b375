# Many slow commits kept a large one from committing

**Found by.** The independent check of the core.

**Symptom.** After 78,000 commits of over 175 ms within 5 minutes, a transaction that had taken 8 s timed out on the idle cluster.

**Cause.** A server keeps each attempt's last ping for 5 minutes, and ignored new attempts once it had 65,536. It then took their coordinators
for silent.

**Fix.** A full table drops its older half instead. Running coordinators ping at least every 5 s.

**Cost.** One pass over the table per 32,768 slow commits.

**Test.** `tests/scenario/tserver/coordinator_ping_test.cc`.
