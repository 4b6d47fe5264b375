# A blind write overflowed in floor and ceil

**Found by:** The independent check of the clients and connectors.

**Symptom:** `SET amount = ceil(amount / 100) * 100` failed with 22003 for 1,500,000.25 in `numeric(20, 10)`.

**Cause:** These functions are translated to arithmetic on an unscaled `bigint`. A query falls back if that overflows,
and a row program cannot.

**Fix:** A row program has no `floor`, `ceil` or `trunc` of `numeric`, and no `extract`, which is translated in the same
way.

**Cost:** Such statements use compare-and-set.

**Test:** `test_rounding_of_a_large_value_does_not_overflow` in `tests/sql/write/test_write_planning.py`.
