# The commit of DDL ignored the session's timeouts

**Found by:** the fourth independent check of the core.

**Symptom:** Without a majority, `BEGIN; TRUNCATE; INSERT; COMMIT` took 122 s, with `statement_timeout` and `nyala.commit_timeout` at 2 s.

**Cause:** PostgreSQL stops its timer before a commit, and each step of a catalog commit had a constant limit of 30 or 60 s, some of them per table.

**Fix:** The timer runs again during a catalog commit. Each step's limit derives from `nyala.commit_timeout`, and its tables share one
deadline. The steps can still add up to several times that setting.

**Cost:** The commit waits 30 s instead of 60 s for the existing tablets to be ready, before it tries them.

**Test:** `tests/sql/ddl/test_ddl_commit_timeouts.py`.
