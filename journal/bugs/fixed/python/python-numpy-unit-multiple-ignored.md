# datetime64[10s] was read as seconds

**Found by:** The independent check of clients and connectors.

**Symptom:** A time in 2024 was stored in 1975.

**Cause:** pyarrow ignores the multiple of a NumPy unit.

**Fix:** NumPy converts to the base unit first. Related guesses are gone too: NumPy scalars of mixed types become Python
numbers, and an integer for a `date`, or `(12)` and `1 234` for a `numeric`, are refused. A double is still rounded as
an operand for a `real` column, so that a filter finds the value that a write stored.

**Cost:** None.

**Test:** `test_values_are_stored_as_given` in `tests/process/python/test_column_conversion.py`.
