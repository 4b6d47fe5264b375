# Servers that restarted without masters did not order their writes

**Found by.** The review of the fix of the [order of independent clients' commits](independent-clients-commit-out-of-order.md).

**Symptom.** Two servers restarted together while the masters were down. They stamped 94 of 100 pairs of writes in reverse order.

**Cause.** A server learned of another only from the masters or from its calls, so neither knew the other.

**Fix.** Each server saves the list of all in its data directory.

**Test.** `servers_that_start_without_masters_order_their_writes` in `tests/scenario/client/real_time_order_test.cc`.

Simulator seed 94000663 at 36199fa had the same cause. After a power loss of all machines, the servers started without masters. A trace of its
replay shows that both leaders knew no peer when they acknowledged the two writes.
