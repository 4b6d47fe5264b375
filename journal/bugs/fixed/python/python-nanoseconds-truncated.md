# Nanoseconds of pandas and Polars values were truncated

**Found by:** The independent check of clients and connectors.

**Symptom:** Distinct keys became one row, and a filter returned a row below its operand.

**Cause:** pyarrow infers microseconds for objects, and a Polars series was iterated as objects.

**Fix:** Objects with nanoseconds get that unit, and a Polars series is exported as Arrow. The native conversion then
refuses a key and rounds any other value.

**Cost:** A list of datetimes is examined value by value. One with both nanoseconds and a year outside 1677 to 2262 is
refused.

**Test:** `test_keys_and_operands_keep_their_nanoseconds` in `tests/process/python/test_column_conversion.py`.
