# `MERGE` on a temporary table crashed PostgreSQL 18.6

**Found by:** a comparison of `MERGE` with PostgreSQL, and reproduced without privileges by the independent check of suspected bugs.

**Symptom:** `SET (a, b) = (SELECT ...)` in several clauses ended every session of the gateway, or stored the last clause's values in all rows.

**Cause:** The parser numbers those subqueries from 1 in each clause. The gateway renumbered them only for Nyala tables.

**Fix:** It renumbers them for every table.

**Cost:** None.

**Test:** `test_each_clause_of_merge_has_its_own_subquery`.
