# The status was healthy while the only gateway refused all logins

**Found by.** The independent check of the operator's tools.

**How it showed.** A gateway with a full disk could not apply DDL, and stayed "live".

**Cause.** Its status worker reported as long as the postmaster ran.

**Fix.** It reports only while the gateway serves.

**Cost.** None.

**Test.** `test_a_gateway_that_cannot_apply_ddl_is_down` in `tests/process/cluster/test_stopped_processes.py`.
