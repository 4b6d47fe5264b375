# TRUNCATE and DROP discarded the checks of earlier writes

**Found by:** The independent check of commits.

**Symptom:** A transaction archived `DELETE ... RETURNING`, truncated the table, and committed although the row had been
incremented meanwhile.

**Cause:** `discard_relation` kept operations and checks from being sent.

**Fix:** The commit sends them to the tablets that it removes, which vote anyway. The operations must go too, because
later checks depend on them.

**Cost:** Rows that are written and then truncated are sent in vain.

**Test:** `test_removal_of_a_table_keeps_the_checks_of_its_rows` in `tests/sql/transaction/test_written_row_locks.py`.
