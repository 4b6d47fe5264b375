# `nyala trust-disk` could not cross a broken link

**Found by.** Simulator seed 82011460.

**Symptom.** After power losses and corruption, the replicas of one server waited for their disk check for good.

**Cause.** A server's `identity` file had been corrupted while it ran. After the final reboot of all tablet servers it took a new
identity, so the other voters of its tablets rightly waited for the operator. The seed also breaks the link between the clients and one
of those servers. Every other request takes a relay then, but the trust request had none, in the simulator and in the command.

**Fix.** Both now use one function, which relays through the other masters or the tablet's other replicas.

An earlier run had reported waiting replicas in 1 of 4,900 seeds. Its seed was not recorded, so its cause stays unknown.
[Two faults with learners](../replication/learners-in-disk-checks.md) had that symptom.

**Cost.** None.

**Test.** `the_operator_reaches_a_waiting_server_across_a_broken_link` in `tests/scenario/master/silent_witness_test.cc`, since
a seed's events change with the code.
