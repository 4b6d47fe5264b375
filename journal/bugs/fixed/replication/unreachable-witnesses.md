# Old disks served if every witness against them was down

**Found by.** The work on the fixes for [abandoned servers](abandoned-servers-serve-after-recovery.md) and
[restored masters](restored-masters-are-not-detected.md), as their limits. Each was then reproduced on real processes.

## Restored masters (fixed)

**Symptom.** All masters were restored and rebooted, and the only tablet server that reached them was new, or had been down since
before the image. They served, and `nextval` repeated values.

**Cause.** The first tablet server ended the wait. Reading the check showed two more gaps. One master that had started ended it too,
although it may lag behind a restored majority. And the tablet servers' knowledge lagged by up to 2.5 s, so a recent image passed.

**Fix.** Each master keeps the registered tablet servers in its `witness` file, since the catalog is not open during the check.
Without a proof of its disk, it waits for all of them, unless half of the masters have started. A majority of the tablet servers,
as first proposed, can be outdated together. `nyala trust-disk` excuses the missing ones, but never one that has objected.
DDL and sequence reservations are acknowledged only after one of three live tablet servers has stored the masters' positions.

At first a change was still acknowledged if no tablet server was live, as just after an election, or if none answered. An image from
before it then passed the check. The leader now asks every witness if none is live, and otherwise reports an unknown outcome, which the
client retries. So DDL and new blocks of sequence values fail while all tablet servers are down. Waiting for a heartbeat instead would
also fail DDL when only the link towards the masters is broken.

Open: a change that only servers newer than the image have witnessed. If every older server was down from the image on, and the newer
ones are down at the restore, all running disks are those of a power loss at the time of the image. By reading, the same holds for a cluster without
any tablet server, and for `IF NOT EXISTS` that repeats a change with an unknown outcome while all servers are still down.

The masters must resume after that power loss, so no check at their start can help. The history itself would have to be prevented, by
an older server that witnesses each new one. The first step was built: a new server could register only while an older witness was live.
On real processes, a cluster whose only tablet server had lost its disk then never got another one. The replacement could not register,
and `nyala server decommission --accept-data-loss` answered "add one first". Exempting replacements opens the gap again, since an empty
mount point looks like one. The change was not kept.

**Cost.** After a reboot of a sole master or of most masters, one missing tablet server makes them wait for the operator, unless it
was decommissioned. Each DDL statement and block of sequence values takes one more round trip and file replacement. On a busy machine,
in three alternating runs, a block of 1,000 values took 5.7 to 6.6 ms instead of 1.9 to 2.7 ms.

**Test.** The first four in `tests/scenario/master/silent_witness_test.cc`, and `tests/process/cluster/test_unresponsive_servers.py`;
`a_reservation_is_not_acknowledged_without_a_tablet_server` in `tests/scenario/master/missing_witness_test.cc`; the expected failure
`test_a_restored_master_waits_for_a_tablet_server_that_is_newer_than_its_image`. The setup of
`of_a_master_waits_for_the_master_that_has_the_change` expected such an acknowledgement, and now checks that the change has committed.

## Abandoned servers (narrowed; no complete fix is possible)

**Symptom.** After `nyala recover --accept-data-loss`, the two lost servers start without a reboot while the masters and the survivor
are down. They elect a leader, and a scan misses a later row.

**What was fixed.** `nyala recover` now fails if it reaches a server that it would abandon. Every tablet server, not only the
survivor, learns and stores which servers are lost, and one such peer keeps them from starting without the masters.

**Why the rest cannot be fixed.** A tablet is on A, B and C, and a client has its routes. From time t, A, B and the client
exchange no message with anyone else.

1. The masters and C crashed at t. A and B must serve, and even restart, for as long as that lasts: a majority suffices, running
   clients keep working while every master is down, and a restart needs only one Raft peer.
2. The masters and C run behind a partition, and the operator recovers the tablet on C. A and B must not serve once that has finished.

A, B and the client have the same state, clocks and messages in both, so they act alike. For the masters and C, the second history is
the same as one in which A and B were destroyed at t, where the recovery has to finish. A lease of length L, from the masters or from
all voters, would let the recovery wait for L, but would stop the first history at t + L. So one of the three promises has to give way.
The only remaining source of knowledge is the operator, who states with the flag that the disks will never return.

**Test.** `test_recover_refuses_to_abandon_running_servers`, and an expected failure in `tests/known_bugs/test_limits_of_disk_checks.py`.

## Closed in 0.5.0

The timestamp tablet logs the masters' positions and the [fence record](../../../design/fence-record.md). Rebooted masters wait only for its voters. Each change of those voters logs the positions too,
so the voters that an image names have seen a later one. Abandoned servers serve nothing, unless they hold [the timestamp majority](../../open/lost-majority-keeps-running.md).

Tests: `tests/scenario/master/silent_witness_test.cc`, `tests/scenario/master/server_fence_test.cc` and `tests/process/cluster/test_unresponsive_servers.py`.
