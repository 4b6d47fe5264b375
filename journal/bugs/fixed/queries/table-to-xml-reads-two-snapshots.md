# Two calls of table_to_xml in one PL/pgSQL expression read two snapshots

**Found by:** A reading of the code while related bugs were fixed.

**Symptom:** The calls returned different rows of one table.

**Cause:** PL/pgSQL evaluates a simple expression without a statement, and no function hook reports built-in functions.

**Fix:** Once a session has planned such an expression, its SPI queries share a snapshot whenever they share
PostgreSQL's, as those of SQL functions do. Doing so in every session would slow down all PL/pgSQL.

**Cost:** In such a session, each query of a VOLATILE PL/pgSQL function takes a snapshot of all tables.

**Test:** `test_builtin_query_functions_of_one_expression_share_a_snapshot` in `tests/sql/read/test_function_snapshots.py`.
