# A restored table got default privileges but no policies

**Found by.** The independent check of operations.

**How it showed.** With `ALTER DEFAULT PRIVILEGES GRANT SELECT` in the cluster, a tenant read the rows of all tenants in
a table that was restored by name.

**Cause.** Gateways create the table as `postgres`, and PostgreSQL then applies that role's default privileges.

**Fix.** Gateways revoke them from the table and its sequences. The restore marks its entry with `is_restored`, and
entries without it replay as before: a later GRANT in an old log may depend on those privileges. A table that a native
client creates still gets default privileges, like any new table.

**Cost.** None.

**Test.** `tests/process/interchange/test_table_restore.py`.
