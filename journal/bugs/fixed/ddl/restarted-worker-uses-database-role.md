# A restarted worker ran as the database's default role

**Found by:** the independent review of the fixes of DDL.

**Symptom:** After `ALTER DATABASE ... SET role` and a backend's crash, that role owned new native tables on one
gateway.

**Cause:** Once [that statement was replayed](replay-skips-set-role.md), it applied to background workers that
connected later.

**Fix:** Every background worker resets the settings of `ALTER ROLE` and `ALTER DATABASE` when it connects.

**Test:** `tests/sql/ddl/test_replay_settings.py`, `test_a_restarted_catalog_worker_replays_like_the_first`.
