# The copy of a silent server took its identity

**Found by.** The work on the fix for [copies of running servers](clone-without-peers-loses-writes.md), as its limit.

**Symptom.** A server was paused for 3 s while a copy of its directory started. It resumed and acknowledged a write to its sole
replica, which was lost when the masters refused it as outdated.

**Cause.** The masters took silence at the former address for a move.

**Fix.** The first analysis considered only leases for the original, which a sole replica cannot hold while the masters are down.
The copy can wait instead. A directory at a new address counts as moved only if the boot record proves it, if host name and path are
unchanged, or if it has only other masters, as in a copy of a whole cluster. Otherwise, if one of its tablets could still commit at
former addresses, the masters hold its registration until the original refuses it, or until `nyala trust-disk`. `nyala status` lists
it. A copy with a sole replica does not start without the masters either, since its peers would then refuse the original.

**Cost.** Moving a sole replica's directory to another machine needs `nyala trust-disk --accept-data-loss`.

**Test.** `the_copy_of_a_paused_single_voter_waits_and_then_joins_as_a_new_server` and `raft_peers_do_not_admit_the_copy_of_a_single_voter`
in `tests/scenario/master/silent_witness_test.cc`, and two in `tests/process/cluster/test_unresponsive_servers.py`.

That fix left three cases, which were later reproduced on real processes.

## Copies of most voters, without the masters (fixed)

**Symptom.** With the masters down, two of a tablet's three servers were paused and copied. The third admitted both copies. The
originals resumed, acknowledged a write, and were then refused for their lineages, which left the write on no accepted disk.

**Fix.** Without the masters, a possible copy needs the acceptance of every Raft peer at its known address, not of one. A silent peer
may have a copy too. Never starting without the masters would also stop an honest move while they are down.

**Cost.** A server that moves while the masters and one of its peers are down waits for either. Its tablets with that peer waited already.

**Test.** `one_peer_does_not_admit_the_copies_of_a_majority`, in `tests/scenario/master/missing_witness_test.cc` and `tests/process/cluster/test_copied_servers.py`.

## A copy with the address of its running original (fixed)

**Symptom.** A machine is cloned with its `--advertise`. The masters took the copy for a reboot. The original acknowledged writes until
its next heartbeat, and then gave up its identity and its sole replica.

**Fix.** A disk without the boot record's proof is not registered while heartbeats with its ID arrive, nor in the first 3 s of a leading
master. Once the original has written again, the copy is outdated and takes a new identity.

**Cost.** A start after a reboot waits until 3 s after the server's last heartbeat and after the masters' election.

**Test.** `test_a_copy_with_the_address_of_its_running_original_does_not_evict_it` in `tests/process/cluster/test_copied_servers.py`.

## A copy with the address of its silent original (narrowed)

**Symptom.** The original of a sole voter is paused or cut off from the masters for 3 s, and its copy starts with its address. The writes that the
original acknowledges until its next heartbeat are lost. For the copy and the masters, that equals a reboot, which must resume by itself.
For the original it equals an outage of the masters, in which it must serve.

**Fix.** The witnesses of the write lease tell the cases apart.

- Before the masters register a disk without the boot record's proof, they ask the live tablet servers. While one has had a call from that
  address in the last 2 s, the copy waits.
- Each call names the caller's incarnation. A witness that has heard a later one, which the masters have registered, refuses the earlier one.
  One refusal ends that process's lease. Unregistered incarnations do not count, since the masters may still refuse them.
- A write is acknowledged only under a lease, so the writes that were in flight at the pause are not. At first that held back failures too, which a review found.

**Open.** Two cases remain.

- The original reaches no server that has heard the copy, and needs none: it is the only tablet server, or the only one with replicas while the others are stopped.
  The witnesses keep incarnations only in memory, so one that restarts knows the copy only from its next call.
- The original acknowledged writes after it was copied, no heartbeat reported them, and it then fell silent for everyone. That is the
  [restore of a recent image](../../open/limits-of-disk-checks.md).

Two more remedies were examined and not built:

- A lease from the masters would stop every sole voter while they are down.
- An identifier of the machine. `/etc/machine-id` is cloned with the disk, the firmware's UUID is readable only by root, and a
  container's network address changes at each honest start.

**Cost.** A registration after a reboot takes two more round trips, and up to 0.5 s more just after another server has fallen silent. A write that commits
after its server's lease has ended waits for the next lease, and can time out with an unknown outcome.

**Test.** `test_a_paused_original_admits_no_write_after_its_copy_has_registered` and `test_a_copy_waits_while_its_original_has_a_lease_without_the_masters` in
`tests/process/cluster/test_copied_servers.py`, and `a_write_that_commits_after_the_lease_has_ended_is_not_acknowledged` in `tests/scenario/client/write_lease_test.cc`.
The expected failure `test_a_copy_with_the_address_of_its_paused_original_loses_no_write` shows the first open case.

## Closed in 0.5.0

Every registration without the boot record's proof adds the earlier process to the [fence record](../../../design/fence-record.md), and the new one's sole-voter replicas wait for its commit.
That is durable, and needs no lease. The only timestamp voter cannot be fenced, so its copy waits for `nyala trust-disk --accept-data-loss` if anything tells it from a reboot.
A clone with the same path and address remains [a restored image](../../open/limits-of-disk-checks.md).

Tests: `tests/process/cluster/test_copied_servers.py` and `tests/scenario/master/server_fence_test.cc`.
