# Separated leaders committed out of order

**Closed in 0.5.0** by the [timestamp tablet](../../../design/timestamp-tablet.md). At most one side of a partition has a majority of its voters. Tests: `tests/process/cluster/test_partitioned_commit_order.py` and `test_slewed_clock.py`.
The rest describes 0.4.0.

**Found by.** Reading, during the fix of the [order of independent clients' commits](independent-clients-commit-out-of-order.md).

**How it showed.** Two servers could not reach each other, and one restarted with its clock 400 ms ahead. The other then stamped 49 of 49 writes
below one that had been acknowledged before.

**Cause.** Each server stopped waiting for a peer that was silent for 2 s or refused a connection, and both kept committing.

**Fix.** A server admits writes only under a lease from masters or tablet servers, and stops waiting for a peer only once those witnesses report
it as silent ([replication.md](../../../../docs/internals/timestamps.md)). Two leases share a witness. A report and a grant both last 2 s, so that
witness tells at least one of the two servers that it hears the other. That one then waits, and uses the witness as a relay. After a gap in its
grants, a server needs a new answer from every peer, since any of them may have committed without it.

One side has to stop. Neither can tell a partition from the death of the other, a clock can move by any amount on one side, and no message
tells the other side of it.

| Attempt | Result |
|---|---|
| Only add the masters as relays | Considered. It passes the first test, and no real partition |
| Wait for the extrapolated floor of a silent peer for ever | Considered. A dead server would add 17 s a day to every write, and a restart loses the extrapolation |
| All listed servers are witnesses | Servers without replicas cannot start without masters, so 6 running servers of 12 admitted nothing |
| Witnesses by address | A server that had moved counted twice |
| A majority of the masters suffices | Its side and a majority of the tablet servers both wrote |
| Answer `REPLICA_LAGGING` without a lease | A client stayed with an isolated former leader. A follower now answers `NOT_LEADER` |

**Witnesses that change in a partition.** One of three servers was cut off with the master. Two servers were added on that side and got replicas, so both sides had a
majority, and 49 of 49 pairs of writes were reversed. The leading master now keeps the last list that half of its servers have outlived (`WitnessAgreement`). While most of those are not live,
a lease needs half of them too. With only that, 2 of 17 runs reversed one pair when the links were repaired: the new majority still excused a server that a former witness heard. So the rule
lasts 30 s longer, and meanwhile no server is excused that any witness hears. One of 36 runs then still reversed pairs. By reading, a former witness's own call had counted,
which does not say whom it hears, so now only its grant counts. Letting each tablet server keep its own last list was considered, but the added servers have none. Refusing to place replicas was too, but would stop repairs.

**Open.** Most tablet servers are cut off from most masters, a clock moves, and one of these holds:

- A firewall refuses the calls of the masters' side. That looks like the crash of those servers. Not counting refusals would close it, and is one
  argument of `get_half_expiry`. But the crash of most tablet servers would then stop the writes of every healthy tablet. That breaks the promise of
  [the manual](../../../../docs/guide/recovery.md#failures) that after every process is killed, a majority of the masters and of each tablet's replicas is enough to resume: two servers of five can
  hold all of those majorities. The four reproduction scripts that were tried with that change passed, so this promise is the only known obstacle.
- The masters' side changes the witnesses during the partition, and the masters then elect a leader. It takes the current witnesses as agreed. Closing that needs the agreed
  list in the catalog, which was not built. A tablet server that restarts without the masters forgets it too. And each server gets the lists only every
  0.5 s times the number of servers, up to 32 s, so a change that close to the start of a partition is not covered. Nor is a partial partition in which half of the former
  witnesses reach the masters, but not the other tablet servers of the masters' side.

**Cost.** All counted or simulated.

- No writes on a server that reaches neither a majority of the tablet servers, nor the masters and half of the tablet servers. So writes without masters need
  a majority of the tablet servers, and if most of them fall silent, the others refuse writes until an operator declares enough of them lost. Adding servers does not replace that.
- After a crash that follows a query, writes wait out the promised time, at most 200 ms. A simulated failover took 133 ms instead of under 100.
- While a peer is down, a starting server admits no write for 2 to 2.5 s.
- A server that the witnesses hear, and that a peer cannot reach for 4 s through any of them, [delays that peer's acknowledgements](server-behind-two-relays-stops-writes.md) if it leads a tablet.
- Two calls a second from each tablet server to each master.

**Test.** `tests/scenario/client/write_lease_test.cc` and `tests/process/cluster/test_partitioned_commit_order.py`.
`tests/known_bugs/test_separated_leaders_commit_out_of_order.py` shows both open cases.

Four tests assumed what these costs remove:

| Test | Change |
|---|---|
| `independent_clients_stay_ordered_while_no_server_reaches_another` | Replaced by `servers_that_reach_nobody_serve_only_reads` |
| `raft_peers_do_not_admit_the_copy_of_a_single_voter` | The isolated original must refuse its write, and takes it once it reaches its peers |
| `a_server_learns_the_writes_that_it_missed_while_paused_or_down` | The two idle servers get replicas, so that a majority of the witnesses runs |
| `fails_over_quickly_after_a_crash_without_the_master` | It keeps its 100 ms, but first lets the promises expire. The original schedule no longer meets that limit. It remains as `a_failover_without_the_master_waits_for_the_rest_of_a_promise`, with 200 ms |

`an_old_copy_is_rejected_by_voters_that_joined_after_the_move` had passed by its random delays: it could copy a disk before the replica existed. It now waits for that.
