# An error in the function of a CHECK constraint crashed the gateway

**Found by:** The independent check of commits.

**Symptom:** The second call of a function with an upsert ended in SIGSEGV.

**Cause:** The constraint's function became an input of the row program, and its error was discarded without a
subtransaction.

**Fix:** `add_checks` refuses a constraint that is not safe to speculate, before any function is inlined. `BlindWriter`
no longer evaluates again the constraints that the proposed row has passed.

**Cost:** An upsert whose constraint has a user's function and needs the stored row uses compare-and-set.

**Test:** `test_function_of_a_check_is_not_called_speculatively` in `tests/sql/write/test_write_functions.py`.
