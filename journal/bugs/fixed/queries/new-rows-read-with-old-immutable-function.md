# New rows were read with an old `IMMUTABLE` function

**Found by:** the review of the fixes to DDL.

**Symptom:** A query returned a converted price with the unit from before the conversion.

**Cause:** A plan has no trace of a function that the planner has evaluated. [The entry for indirect
functions](../ddl/indirect-functions-miss-concurrent-ddl.md) has the fix and the test.
