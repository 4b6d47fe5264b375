# Unsupported statements gave other SQLSTATEs

**Found by:** the independent check with PostgreSQL's regression suite.

| Symptom | Cause | Fix |
|---|---|---|
| XX000 for a default with a temporary sequence | The sequence was described before the check for temporary objects | 0A000 |
| 22001 for a default that is too long | Constant defaults are evaluated for native clients | 0A000 for any data exception |
| 42703 for a partition's `tableoid` | A partition is a view, and the parser fails before any hook | The client gets 0A000 if the transaction has used a partition. A PL/pgSQL handler still sees 42703 |
| 22023 for `setval` out of bounds | It runs as `ALTER SEQUENCE` | 22003 |

**Cost:** None.

**Test:** `tests/sql/ddl/test_unsupported_sqlstates.py`.
