# Commands died by a signal when they were refused a thread

**Found by.** The independent check of the operator's tools.

**How it showed.** Import, export, backup and `cluster stop` aborted under `ulimit -u`.

**Cause.** Nothing caught the exception.

**Fix.** An uncaught exception of any thread prints its cause and exits with 1. `cluster stop` works without threads.

**Cost.** As after a kill, a temporary file or staging table can remain.

**Test.** `test_commands_without_threads_report_an_error` in `tests/process/cluster/test_resource_limits.py`.
