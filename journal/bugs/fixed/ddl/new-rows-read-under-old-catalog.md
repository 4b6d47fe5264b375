# New rows were read under the old privileges and functions

**Found by:** the independent check of recorded histories.

**Symptom:** A transaction revoked a privilege, replaced a function and reloaded a table. On another gateway the role read
the new rows, and a query combined them with the old function.

**Cause:** A statement that met such rows waited for the DDL, and then went on with its old plan and privilege check. It
failed only if it blocked the replay, and these statements take no lock.

**Fix:** Each statement keeps a `CatalogUse`: its permissions, functions and types, and the catalog version that it took them
from. If a commit with DDL lies between that version and its snapshot, it checks the permissions again, and fails with 40001
if one is gone or one of the objects was invalidated.

| Option | Result |
|---|---|
| The replay of `TRUNCATE` locks the table, as proposed | Misses `REVOKE` with a plain `INSERT`, and ends the transactions whose blind writes follow a truncation today |
| Any invalidation of a used relation or role fails the statement, as proposed | `CREATE ROLE ...; GRANT ...; INSERT INTO tenants` would fail every concurrent reader of that table |
| Compare the statement's start time with the time of the replay | Fails a statement that has properly waited for the DDL's lock |

A tablet reports only its last commit with DDL, which may be after the snapshot. So a gateway keeps the last 256 commit
timestamps, and a long query is not failed by a later one.

**Cost:** A few small allocations for each statement.

**Test:** `tests/sql/gateway/test_lagging_gateway.py`.
