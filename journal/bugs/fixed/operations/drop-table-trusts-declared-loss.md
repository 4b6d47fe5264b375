# `DROP TABLE` trusted a loss that nobody had declared

**Found by.** The work on [truncations that skipped servers](truncate-skips-decommissioning-servers.md).

**Symptom.** The only server of a tablet was paused, the operator decommissioned it, and `DROP TABLE` succeeded. The server
resumed while the master was down, and acknowledged a native client's insert into the dropped table.

**Cause.** Decommissioning a server that did not answer the command declared it lost, and a drop skips such servers.

**Fix.** A first analysis saw no fix, because some declaration has to be trusted. But this one was implied by a routine command.
Silence now declares nothing without `--accept-data-loss`, and the drop reports 40003 until the server returns. A refused
connection still does, which keeps the documented procedure for a dead process. That process must then not serve when it starts again:

- The masters send it the retired tablet IDs with its registration, and it drops those replicas before they can elect a leader.
- Its peers learn that it is lost, and then do not let it start without the masters. Without peers it never can.

What is left needs a false declaration, or a start while the masters are down and no reachable peer has heard them since the
declaration. That is the case of [abandoned servers](../replication/unreachable-witnesses.md).

**Cost.** Dropping the table of a machine that is switched off needs the flag.

**Test.** `test_a_drop_waits_for_a_paused_server_until_its_loss_is_accepted` in `tests/process/cluster/test_unresponsive_servers.py`, and
`a_server_that_was_declared_lost_does_not_serve_its_dropped_table` in `tests/scenario/master/silent_witness_test.cc`.

## A firewall that rejects connections (narrowed)

**Symptom.** A firewall reset the server's link to the masters and all new connections to it. `decommission` declared it lost,
`DROP TABLE` succeeded, and a client's open connection still got an insert acknowledged.

**Fix.** After a refusal, `decommission` and `recover` ping the server through every master and tablet server. An answer shows that it
runs. Silence through a relay that itself answers counts as silence, and needs the flag.

**Open.** A firewall that resets the connections of all of them sends what the kernel of a dead process sends. Only the dropped table is
affected, until the server reaches a master.

Demanding `--accept-data-loss` after a refusal too was built. The expected failure then passed, and
`test_decommissioning_a_lost_single_replica_returns` failed: the plain command, which 0.3.0 documents for a dead server, no longer declared it lost.
The change was not kept. No change satisfies both. The command, the masters and the other servers get the same resets from a dead process,
whose table must be dropped. The sole voter and its client get the same resets from dead masters, during which they must keep working.

**Cost.** Up to 3 s more for each dead server, while another one is silent.

**Test.** `test_a_server_that_another_one_reaches_is_not_declared_lost` in `tests/process/cluster/test_copied_servers.py`, and the expected
failure `test_a_server_that_rejects_all_new_connections_is_not_declared_lost`.

## Closed in 0.5.0

A drop skips a lost server only once the [fence record](../../../design/fence-record.md) has it, so a false declaration stops that server instead of losing its writes. If the timestamp voters would be
left without a majority, only `--accept-data-loss` declares the loss. The plain command thus still works for a dead minority.

Tests: `test_a_server_that_rejects_all_new_connections_serves_no_dropped_table` in `tests/process/cluster/test_copied_servers.py`, and `tests/scenario/master/server_fence_test.cc`.
