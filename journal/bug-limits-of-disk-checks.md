# Limits of disk checks and of recovery that remain

The journal and the manual had admitted these three. Each was examined again, and none was fixed.

**A rebooted voter waits while another is down.** After a power loss, the two running voters have the same disks and messages as
after a [restore that lost a write](server-identity.md#no-rule-restarts-every-honest-majority-without-the-masters), so serving would
lose that write silently. A graceful shutdown could leave its last position with the masters or the peers. But the image that is
taken after that shutdown matches the position forever, so every later start would have to revoke it before it votes. A graceful
restart would then wait for the masters, or for all peers, which it does not today. That only moves the outage. An operator avoids
it with `nyala server maintenance`, which waits for full replication. Test:
`a_rebooted_server_with_a_dead_peer_waits_until_the_operator_trusts_it`.

**A resumed snapshot of a machine's memory is not detected.** The process, its boot record and its disk return together. If the other
holder of a later write is down, the remaining voter sees what it would see after a pause of the same length, and a majority must
survive a pause. Treating each long pause as a reboot would turn a pause and one failure into an outage.

**The recovery of the masters loses what the survivor missed.** The definitions of the missed tables and the reserved sequence
values were only on the lost disks. A sequence can be set to any value, so no margin makes up for them. The tablets of a missed
table have no name, owner or privileges, so they cannot be served. The procedure needs an explicit flag, and the manual lists
these effects. Test: `one_master_continues_alone_and_gives_up_the_changes_that_it_missed`.
