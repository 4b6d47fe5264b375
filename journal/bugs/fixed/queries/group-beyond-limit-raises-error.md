# A group beyond the limit raised its error

**Found by.** The check of leads from earlier journal entries.

**How it showed.** `GROUP BY 1 ORDER BY 1 LIMIT 5` with a percentile raised 22012 for the tenth group. A generated test
had been changed to avoid this.

**Cause.** The Sort above NyalaAggregate read all groups of a fallback that was sorted already.

**Fix.** A fallback or second level that has the query's order gets its own limit. A hashed one still computes every
group, as in PostgreSQL.

**Cost.** None.

**Test.** `tests/sql/read/test_query_structure.py`. `tests/sql/pushdown/test_pushdown_generated.py` has the original template again,
and now also fails if PostgreSQL raises an error that pushdown loses. Two more such errors were fixed: of an explicit
cast of a date in a comparison, and of an operand that is compared with NULL.
