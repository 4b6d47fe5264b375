# A master that crashed during its recovery repeated sequence values

**Found by.** The independent check of the replication fixes

**How it showed.** A master with `--recover-incarnation` was killed as it started to lead, and restarted without the
flag. `nextval` returned a value that was in use.

**Cause.** The forced membership was durable before the entry that fences sequences and column IDs. In between, only the
flag showed the recovery.

**Fix.** The identity file records the recovery before the membership is forced, until that entry has applied.

**Cost.** At first, a recovery that was interrupted before it had any effect [fenced the sequences too](../ddl/aborted-recovery-fences-later.md).

**Test.** `test_sequences_are_fenced_after_a_crash_during_the_recovery` in `tests/process/cluster/test_recovered_catalog.py`, which is
a race. `tests/scenario/master/interrupted_recovery_test.cc` cuts the power at each file operation of the recovery.
