# A role without rights filled the DDL log

**Found by:** the independent check that followed up earlier leads.

**Symptom:** A role ran `ALTER ROLE` on itself 40 times with a comment of 7 MiB. From then on, full backups failed, and
a master with a new disk could not join.

**Cause:** The log keeps every statement, nothing limited a role, and a joining master got the catalog in one message.

**Fix:** A role that owns and may create no permanent object has a quota of 4 MiB (`ddl/log_quota.cc`). The replay
counts too, so the quota is the same on all gateways and after a restart. A master copies the catalog in chunks, like a
tablet's files.

Removing comments was proposed, but a long `search_path` or many short statements fill the log just as well.

Roles that may create objects have no quota, and the log still never shrinks. One that already exceeds 100 MiB still
allows only backups with `--tables-only`.

**Test:** `tests/sql/ddl/test_ddl_log_size.py`, the last two tests.
