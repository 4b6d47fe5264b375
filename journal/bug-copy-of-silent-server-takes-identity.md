# The copy of a silent server took its identity

**Found by.** The author of the fix for [copies of running servers](bug-clone-without-peers-loses-writes.md), as its limit.

**Symptom.** A server was paused for 3 s while a copy of its directory started. It resumed and acknowledged a write to its sole
replica, which was lost when the masters refused it as outdated.

**Cause.** The masters took silence at the former address for a move.

**Fix.** The first analysis considered only leases for the original, which a sole replica cannot hold while the masters are down.
The copy can wait instead. A directory at a new address counts as moved only if the boot record proves it, if host name and path are
unchanged, or if it has only other masters, as in a copy of a whole cluster. Otherwise, if one of its tablets could still commit at
former addresses, the masters hold its registration until the original refuses it, or until `nyala trust-disk`. `nyala status` lists
it. A copy with a sole replica does not start without the masters either, since its peers would then refuse the original.

Not covered: a copy with the original's own address, which looks like a [reboot](bug-limits-of-disk-checks.md), and copies of most
voters of one tablet that start through a peer while no master accepts them.

**Cost.** Moving a sole replica's directory to another machine needs `nyala trust-disk --accept-data-loss`.

**Test.** `the_copy_of_a_paused_sole_voter_waits_and_then_joins_as_a_new_server` and `raft_peers_do_not_admit_the_copy_of_a_sole_voter`
in `tests/master/silent_witness_test.cc`, and two in `tests/cluster/test_silent_servers.py`.
