# A restore at a resource limit left its staging table

**Found by.** The independent check of the operator's tools.

**How it showed.** With 10 to 24 descriptors, or without threads, `nyala restore` failed and left `nyala_restore_*`
without saying so.

**Cause.** Any thread can get that exception, so the process exits without unwinding, and without the cleanup.

**Fix.** It replaces itself by a command that only drops the staging tables. Catching the exception was rejected, since
unwinding frees what other threads use.

**Cost.** None.

**Test.** `test_restore_without_descriptors_leaves_no_staging_table` in `tests/process/cluster/test_resource_limits.py`.
