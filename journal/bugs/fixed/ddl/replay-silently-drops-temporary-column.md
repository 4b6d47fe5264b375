# A replay silently dropped a temporary table's column

**Found by:** the independent check of migrations.

**Symptom:** After `DROP TYPE` or `DROP COLUMN` without `CASCADE`, a session of another gateway continued without a temporary column or view. It stored NULLs, or deleted through the table that the view had hidden.

**Cause:** The replay turns every drop into `CASCADE`, because the original gateway cannot see those objects.

**Fix:** The hook that sees every dropped object ends its session, unless the author wrote `CASCADE`. Replaying with `RESTRICT` was rejected on paper: it delays the DDL by 3 s, and can end every session with a temporary object. At first it also ended a session for any view, which existing tests showed to be needless: a use of a missing view fails, unless its name finds another relation. What remains is a relation of that name which is created after the drop.

**Cost:** That session loses its connection, where PostgreSQL rejects the DDL.

**Test:** `tests/sql/security/test_replayed_user_code.py`.
