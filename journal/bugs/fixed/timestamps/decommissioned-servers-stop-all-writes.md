# Decommissioned servers stopped all writes

**Found by.** The review of the fix for [witnesses that change in a partition](separated-leaders-commit-out-of-order.md).

**How it showed.** Most tablet servers were decommissioned at once, stopped right away, and later powered off. The others then refused every write. This was never released.

**Cause.** The leading master kept its former list of witnesses in force, since too few of them had sent a heartbeat after the change.

**Fix.** The list is replaced once all current witnesses have sent a heartbeat. At first, a decommissioned server also left it at once, which [was wrong](decommission-in-partition-reverses-commits.md).

**Cost.** None.

**Test.** `decommissioned_servers_that_lose_power_stop_no_write` in `tests/scenario/client/write_lease_test.cc`.
