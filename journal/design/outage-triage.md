# Which outages one ordinary fault causes

Version 0.5.0 had to end each known outage that stops upserts and dashboard queries after one ordinary fault: the crash, pause or isolation of one process or machine,
a full disk, or a cancelled statement. This is the judgement of the list of 0.4.0, by reading, apart from the entries about write leases, witnesses, relays, disk checks and DDL's 40003.

| Outage | Meets it | Reason |
|---|---|---|
| [Aborted chunks](../bugs/fixed/disk-space/aborted-chunks-keep-disk-full.md), [a stalled commit](../bugs/fixed/disk-space/executing-commit-blocks-drop.md), [new tablets](../bugs/fixed/disk-space/new-tablets-on-full-disks-block-reads.md) | Yes, fixed | A full disk |
| [An abandoned dry run](../bugs/fixed/transactions/cancelled-dry-run-blocks-table.md) | Yes, fixed | One client dies |
| [An old handle](../bugs/fixed/table-changes/old-handle-stalls-during-range-drop.md) | Yes, fixed | One server is down |
| [A moved tablet without masters](../bugs/fixed/replication/moved-tablet-is-unreachable-without-masters.md) | No | Most masters are down, and the client did not use the tablet while all its replicas moved |
| [A lost participant](../bugs/open/prepared-work-waits-for-lost-participant.md) | No | A client and a majority of a tablet fail together |
| [The WAL's reserve](../bugs/open/limits-of-full-disks.md) | No | About 30 restarts on a full disk |
| [A full copy-on-write disk](../bugs/open/full-copy-on-write-disk-stops-reads.md) | No | With one such disk, the other replicas serve. With most, upserts stop on any file system |
| [Packet loss in a large commit](../bugs/fixed/transactions/packet-loss-restarts-large-commit.md) | No | It needs a loss of 20% for minutes, and a commit with a long dry run |
| [Hot rows](../bugs/open/hot-rows-time-out-with-many-sessions.md) | No | Overload by conflicting transactions, which plain upserts are not |
| [The DDL log](../bugs/open/ddl-log-never-shrinks.md), [the largest rows](../bugs/open/largest-rows-exceed-memory-limit.md) | No | Limits of size, which this workload does not reach |
| [A server without CPU time](../bugs/open/unexplained-stalls.md) | No, but the closest | One fault, but the stall ends by itself within 6 s and fails no request |
