# One leftover replica cost a server all its other replicas

**Found by.** The independent check of the fix in [abandoned-unknown-servers-return.md](abandoned-unknown-servers-return.md), which caused it.

**How it showed.** A server was down with an intact disk, and its replicas of one table were repaired elsewhere. The operator then
recovered the masters and that table. The server returned and took a new identity, so its unreplicated table stayed unavailable.

**Cause.** The masters refused a whole server for one replica of a recovered tablet.

**Fix.** The registration's response lists those replicas. The server keeps its identity, turns them into tombstones as it joins its
groups, and sends its first heartbeat once that is durable. After an earlier crash the masters list them again. `remove_replica` does
not fit: it compares membership indexes, and the old group's can be the higher. A server that has no other replica is still refused.

Refusing only servers without a record would not do: recovered masters can also miss that a known server became a member.

**Cost.** The listed replicas are deleted, not kept as suspect data. By reading, a server whose full disk cannot take the tombstones
sends no heartbeats until it has space.

**Test.** `a_leftover_replica_of_a_recovered_tablet_costs_no_other_replica` and
`missed_members_of_a_recovered_tablet_keep_their_other_replicas` in `tests/scenario/master/recovered_catalog_test.cc`.
