# An upsert counted repeated values twice

**Found by:** The independent check of commits.

**Symptom:** A row of 20 MB was refused with 54000 if `DO UPDATE SET` repeated its parameters.

**Cause:** The blind operation has the inserted and the assigned value, and the limit applies to their sum.

**Fix:** Such a row uses compare-and-set.

**Test:** `test_upsert_that_repeats_its_values_counts_them_once` in `tests/sql/write/test_write_planning.py`.
