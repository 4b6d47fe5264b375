# A `char(n)` guard compared its padding

**Found by:** a reading of the guard's types.

**Symptom:** A native upsert skipped the value `a`, tab, `b` after `a`, although SQL calls it greater.

**Cause:** The tablet compares the padded bytes, and a control character sorts before a space.

**Fix:** The client rejects such a value of a guard as `UNSUPPORTED`. A stored one needed [another fix](../python/char-guard-replaces-control-character.md).

**Cost:** One pass over the guard's column.

**Test:** `test_a_char_guard_rejects_a_value_that_sorts_before_the_padding`.
