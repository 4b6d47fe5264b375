# A row scan had no fallback for the servers' memory

**Found by.** The independent check of queries.

**How it showed.** DISTINCT ON with many long keys, and `lower(a || b)` of a large value, failed with 54000.

**Cause.** Neither the thresholds nor text functions made the request speculative.

**Fix.** Both do now. `allocates_text` is separate from ErrorRisk, since blind writes refuse speculative operations.

**Cost.** A scan whose filter concatenates, converts case or reads a JSON member buffers its result, and outside a
cursor falls back above 64 MB. So does one with thresholds.

**Test.** `tests/sql/read/test_query_limits.py`.
