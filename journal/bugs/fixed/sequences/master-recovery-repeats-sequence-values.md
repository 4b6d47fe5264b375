# Recovered masters repeated sequence values

**Found by.** A reading of the manual, which admitted it.

**Symptom.** After `--recover-incarnation` on a master that had missed reservations, `nextval` returned values that were in use.

**Cause.** The reservations were only on the lost disks.

**Fix.** No margin makes up for them, and the survivor may not even know that a sequence was used. So the catalog records the DDL
position of the recovery before it serves, and each gateway knows the position at which a sequence got its counter. `nextval` on an
older counter fails with 55000. `setval` and `RESTART` assign a new one.

The tables that the survivor missed are still deleted. Their creation is among the changes that the flag gives up. Their owners,
privileges and policies were only in the lost log, so serving them could expose rows, and no command could name or drop them if they were kept.

**Cost.** After such a recovery every sequence needs `setval`, even if the survivor missed nothing.

**Test.** `test_older_sequences_return_no_value_until_setval` in `tests/process/cluster/test_recovered_catalog.py`.
