# After a restore, a recovery of the masters repeated sequence values

**Found by:** the fourth independent check of operations.

**Symptom:** In a cluster from a whole backup, `nextval` returned a used value after a recovery, instead of failing with 55000.

**Cause:** The replay marked each restored entry as applied under its position in the source's log. A sequence's label took that
position, which could be beyond that of the recovery, so the sequence seemed newer.

**Fix:** Restored entries are applied at the position before the restore's own entry. Labels are rebuilt at each start of a
gateway, so this also repairs clusters that were restored earlier.

**Cost:** None.

**Test:** `tests/process/cluster/test_recovered_restore.py`.
