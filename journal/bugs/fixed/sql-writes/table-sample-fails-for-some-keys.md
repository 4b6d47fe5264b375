# Sampling failed for some key types

**Found by.** The independent check of queries.

**How it showed.** ANALYZE raised 22008 for an infinite key, and numeric or floating-point keys gave an empty sample.

**Cause.** The row hash cast keys to bigint, which fails for infinities, and skipped or rounded other types.

**Fix.** kHashBytes accepts any type, and hashes every key column that is no integer.

**Cost.** Not measured.

**Test.** `tests/sql/read/test_query_limits.py`.
