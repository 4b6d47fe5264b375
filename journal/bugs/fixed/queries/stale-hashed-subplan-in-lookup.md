# A lookup used the hashed subquery of an earlier outer row

**Found by.** The independent check of queries.

**How it showed.** A correlated `NOT IN (SELECT ...)` on the inner table of a correlated join gave wrong counts.

**Cause.** A row scan compiled its conditions in two forms, each with a hash table. Only the first to run after a change
of parameters rebuilt its table.

**Fix.** A parameterized scan with a hashed subquery always uses the form with all conditions. An aggregation and its
fallback had the same mistake in HAVING; a switch between them now invalidates their correlated hash tables.

**Cost.** Such a scan also fetches the columns of its pushed conditions, and checks them again.

**Test.** `tests/sql/read/test_query_structure.py`.
