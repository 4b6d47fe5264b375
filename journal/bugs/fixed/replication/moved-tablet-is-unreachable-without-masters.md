# A moved tablet was unreachable while the masters were down

**Found by.** The independent check of a recorded history.

**Symptom.** A sole replica moved, and all masters were killed before a gateway next used that tablet. Its queries failed after 30 s
with 58000, although it had used the table's other tablets since the move. So they did once all of several replicas had moved.

**Cause.** A client refreshes its routes when it uses the moved tablet. The former replica's answer named no other server.

**Fix.** Once a tablet has failed and the masters have not answered for 1 s, the client asks every server that it knows to confirm the leadership, once a second.
A tombstone answers with a member of its last configuration, and the client asks that one too. Neither half suffices: the former server is often stopped,
and the client may not know the new one. A server that `nyala recover` has declared lost confirms nothing, because a confirmation is a timestamp fetch, which
its fence rejects. The hint uses an existing field, so no format changes. An earlier client takes it for the leader, and is redirected.

Refreshing the routes of every table periodically was not built. It only shortens the interval, and loads the masters.

**What remains.** The search fails if the client knows no server with a replica, and the former servers have stopped or restarted: a tombstone keeps its peers in memory.
It also does not find the successors of a split whose parent has been deleted.

**Cost.** While the masters are down, a client with a failing tablet sends one request a second to each server that it knows.

**Test.** `MovedTabletTest` in `tests/scenario/client/moved_tablet_test.cc`, and `tests/process/cluster/test_moved_tablets.py`.

What remains has two expected failures in `tests/scenario/client/known_outages_test.cc`.
