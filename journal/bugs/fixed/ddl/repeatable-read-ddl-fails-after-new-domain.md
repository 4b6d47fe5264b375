# DDL under REPEATABLE READ fails after a new domain

**Found by** the independent check of DDL and migrations.

**Symptom.** `COMMIT` gave XX000 if a domain with a `CHECK` was newer than the snapshot.

**Cause.** The commit describes all domains with `pg_get_constraintdef`, which reads at the transaction's snapshot.

**Fix.** It formats the condition that it has already read, with the same text.

**Cost.** None.

**Test.** `test_repeatable_read_ddl_commits_after_a_new_domain` in `tests/sql/ddl/test_user_types.py`.
