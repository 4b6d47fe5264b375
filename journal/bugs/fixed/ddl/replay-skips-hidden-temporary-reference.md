# Gateways skipped DDL that named a temporary table in an array

**Found by:** A reading of the code while related bugs were fixed.

**Symptom:** A view with `'{scratch}'::regclass[]`, where `scratch` is temporary, was acknowledged, and was missing on
other gateways and after a restart.

**Cause:** PostgreSQL records no dependency for the elements of an array, so the origin did not notice the temporary
table.

**Fix:** If the text may name a temporary relation of the session, the origin first runs the statement in a
subtransaction in which those relations are renamed, and rolls that back. A statement that succeeds only with them gives
0A000. Unsetting the temporary schema was rejected, because PostgreSQL's relation cache would keep that state.

**Cost:** Such a statement runs twice.

**Test:** `tests/sql/ddl/test_temporary_references.py`.
