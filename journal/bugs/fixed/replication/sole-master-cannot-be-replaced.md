# A sole master could not be replaced

**Found by.** The independent check of operations.

**Symptom.** `nyala master remove` refused the running master, and without it the new one had no majority of two.

**Cause.** The refusal did not consider whether the group needs the master for the removal.

**Fix.** A running master can be removed if the other live voters are no majority.

**Test.** `test_a_single_master_is_replaced_and_new_sessions_find_its_successor`.
