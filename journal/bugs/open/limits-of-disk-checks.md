# Limits of disk checks that remain

The manual had admitted these three. A review examined each argument, looking for a fix at any cost in speed or availability
that keeps the other promises. Each is a pair of histories in which all running processes have the same state and messages, and the
promises demand different actions. Clients are no witnesses, since the one that wrote may have exited. The other promises are:

- **No masters.** Running clients keep writing while every master is down, and a server restarts with one Raft peer.
- **Power loss.** The cluster resumes by itself when all servers run.
- **Minority.** A tablet serves while a minority is down, whatever pauses occurred.

Two more limits were listed here. [Recovered masters](../fixed/sequences/master-recovery-repeats-sequence-values.md) no longer repeat sequence values, and
recent [images of the masters](../fixed/replication/unreachable-witnesses.md) are detected.

## A recent image of a tablet's sole voter or majority, across a reboot

Let M be that voter or majority. All other servers, the masters included, are down from time t.

1. M loses power at t. Later everything starts.
2. M's disks are copied at t. M acknowledges a write, loses power and gets the copies. Later everything starts.

All disks are then equal, and no memory has survived. The first must serve, and the second must not. A record on a witness outside M
before each acknowledgement would separate them, but then M could not write while the others are down. Using a witness only while
one is reachable does not help either: in a partition it cannot tell whether M went on without it. The masters' group has no such
promise, and so does use a witness.

A clone of M with the same paths and addresses, whose original runs on out of reach, is the second history with the original's power left on.
The [fence record](../../design/fence-record.md) stops that original when the clone registers, unless M holds most timestamp voters.

What is detected: any image without a reboot, and any image older than the last position that a master or peer outside M has stored.

Test: `test_a_recent_image_of_a_single_voter_is_rejected_after_a_reboot`, an expected failure.

## A resumed snapshot of a machine's memory

A tablet is on A, B and C. C and the masters are cut off from time t.

1. A's machine is paused at t, and B dies. Later A resumes, and C returns.
2. A's machine is saved at t. A and B acknowledge a write, and B dies. Later the snapshot is resumed, and C returns.

The process, its boot record, its disk and its clocks return together, so A and C see the same in both. The first is a pause and
one failure, and must serve. Treating long pauses as reboots would break that, and would still miss a snapshot whose clocks resume
where they were saved. Only the hypervisor knows the difference. Some give the guest a generation ID, but it also changes when a
snapshot is resumed only once, and a process cannot test it atomically with sending a vote. It could narrow this limit, and was not built.

There is no test, because it needs virtual machines.

## A rebooted voter waits while another is down

After a power loss, [no rule is safe](../../design/server-identity.md#no-rule-restarts-every-honest-majority-without-the-masters). A graceful
shutdown could leave its last position with C and the masters, so it gets its own argument. A stops gracefully at t, and then C and
the masters go down.

1. B dies, and A's machine reboots. A, C and the masters start.
2. A's disk is copied. A restarts with its one peer B, and they acknowledge a write. B dies, and A's machine gets the copy and reboots.
   A, C and the masters start.

Whatever A left at t is intact in both, so serving the first loses the write of the second. The second is excluded only if A's restart
waits for a holder of that position, and a restart without a reboot must not wait. Leaving the position only while B is down makes that
wait rarer, but it then follows every graceful stop of a cluster of which only a majority starts. So the wait stays where
`nyala trust-disk` ends it without loss. `nyala server maintenance` avoids it, by waiting for full replication.

Tests: `a_rebooted_server_with_a_dead_peer_waits_until_the_operator_trusts_it`, and the expected failure
`test_a_majority_serves_after_a_graceful_reboot`. The related [wait for a removed voter](../fixed/replication/reboot-waits-for-removed-voter.md) is fixed.
