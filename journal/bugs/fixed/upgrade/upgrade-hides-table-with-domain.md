# The upgrade hid a table whose domain calls `set_config`

**Found by:** the independent check of the operator's tools.

**Symptom:** After the upgrade from 0.5.0, a table with an added column of such a domain gave 42P01, and `pg_dump` omitted it. A dump with such a domain did not restore.

**Cause:** The [fix for user code in the replay](../privileges/replay-runs-user-function-as-superuser.md) made the worker reject that function, which PostgreSQL prepares for `ALTER TABLE`. The worker skipped the statement. A constraint that depends on the session or the time could always fail so.

**Fix:** The original statement has already satisfied the constraints. A replayed statement that fails is therefore repeated while every domain's condition is `TRUE`. Domains accept all built-in functions again. The same happened for a default with such a function, so the worker now sets the defaults of a rewrite separately, without evaluating them.

**Cost:** Each replayed statement has one more subtransaction, and one that fails runs twice.

**Test:** `test_a_replay_needs_no_result_of_the_constraint_of_a_domain`.
