# UPDATE FROM two tables ran their Cartesian product

**Found by:** The independent check of commits.

**Symptom:** With 20,000 rows each it would have taken minutes.

**Cause:** `split_by_key` removed the target, which alone connected the two.

**Fix:** It does so only for at most one input, counting `IN` subqueries and lists.

**Cost:** Other statements join the target.

**Test:** `test_inputs_of_a_write_form_no_cartesian_product` in `tests/sql/write/test_write_planning.py`.
