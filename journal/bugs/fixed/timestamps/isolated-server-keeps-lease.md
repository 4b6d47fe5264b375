# The only server with replicas kept its lease in isolation

**Found by.** The review of the [write leases](separated-leaders-commit-out-of-order.md).

**How it showed.** It was cut off, another server got its first table, and their writes were ordered in reverse.

**Cause.** Only servers with replicas were witnesses, so it was a majority by itself.

**Fix.** A lease without masters also ends once half of all servers that ran at the last list are silent. One that refuses the call is not silent, since a server without replicas cannot start without masters.

**Cost.** Without masters, silent servers can stop writes even if they have no replicas.

**Test.** `the_only_server_with_a_replica_has_no_lease_in_isolation` in `tests/scenario/client/write_lease_test.cc`.
