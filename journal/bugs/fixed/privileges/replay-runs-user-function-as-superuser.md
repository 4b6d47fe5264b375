# A replay ran a user's function as the superuser

**Found by:** the independent check of privileges.

**Symptom:** A role that owned one schema granted itself any table, on another gateway or after a restart.

**Cause:** The catalog worker is authenticated as the superuser, and only a list of forbidden forms kept user code out of it. A domain constraint called a function through `query_to_xml`, for an array literal that the same statement overwrote. `SET NOT NULL` was a second way in: PostgreSQL folds the immutable calls in all constraints of the table.

**Fix:** The worker itself runs no user code (`ddl/replay/user_code.h`). A call of a user-defined function returns NULL there without running, and built-in functions that run a query or change a setting raise an error. An error for user-defined functions too was rejected on paper: the worker would then skip that `SET NOT NULL`, also in existing logs. The NULL alone was not enough, as the independent review of this fix showed: it failed the folding of `100 / coalesce(f(), 0)`, so the worker skipped `SET NOT NULL` and hid the table. Such constraints now count as `NOT VALID` while the worker alters their table. [A statement that fails is repeated without the domains' constraints](../upgrade/upgrade-hides-table-with-domain.md). What remains: a skipped statement shows only in `gateway.log`.

**Cost:** `VALIDATE CONSTRAINT` and `ALTER TYPE` give 0A000 for a table constraint that calls such a built-in function, as for a user-defined one. One that an earlier log rebuilds is replayed as `NOT VALID`.

**Test:** `tests/sql/security/test_replayed_user_code.py`.
