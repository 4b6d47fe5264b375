# A distributed window used the reverse order

**Found by.** The independent check of queries.

**Symptom.** Ranks were reversed above `WHERE paid = total`.

**Cause.** The direction came from a later sort key, while PostgreSQL relied on an earlier, equivalent one.

**Fix.** A window is distributed only if all earlier sort keys are its own. Others run in the gateway.

**Test.** `test_window_above_sort_by_equivalent_column`.
