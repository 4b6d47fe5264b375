# Servers that never ran together committed out of order

**Found by.** The review of the [write leases](separated-leaders-commit-out-of-order.md).

**How it showed.** One server committed with a clock 20 s ahead, and stopped. The other then started, and committed below it.

**Cause.** The masters were their only common witnesses, and knew only the timestamp of the last heartbeat.

**Fix.** Each call tells the witness the caller's clock, and a report of silence passes it on. The receiver moves its clock 1 s above that. A server without a majority of the tablet
servers acknowledges nothing beyond that bound. At first, witnesses kept this [only in memory](restart-forgets-clock-of-stopped-server.md).

**Cost.** One round trip to the masters after a step of such a server's clock.

**Test.** `the_masters_order_servers_that_never_run_together` in `tests/scenario/client/write_lease_test.cc`.
