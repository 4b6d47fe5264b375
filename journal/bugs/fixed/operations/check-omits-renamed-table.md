# `nyala check` omitted a table that was renamed meanwhile

**Found by.** The independent check of the fixes to recovery.

**How it showed.** With a dead server, the check exited with 0 if the only table was renamed while it waited.

**Cause.** [The second listing](check-fails-during-ddl.md) was searched by name. No release has it.

**Fix.** It is searched by the table's ID.

**Cost.** None.

**Test.** `a_check_reports_a_table_that_is_renamed_meanwhile` in `tests/scenario/master/status_test.cc`.
