# Old disks serve if every witness against them is down

**Found by.** The author of the fixes for [abandoned servers](bug-abandoned-servers-serve-after-recovery.md) and
[restored masters](bug-restored-masters-are-not-detected.md), as
their limits. Each was then reproduced on real processes. Both are open.

**Abandoned servers.** After `nyala recover`, the two lost servers start without a reboot while the masters and the survivor are
down. They elect a leader, and a scan misses a later row. No fix is possible: nothing has told them of the recovery, so their disks,
boot records and messages are those of a majority that restarts while the masters and one voter are down, which has to serve. A
lease from the masters would stop them, and with them every tablet in each outage of the masters. The operator should wipe a lost
server before it starts again.

**Restored masters.** All masters are restored and rebooted, and the only tablet server that reaches them is new, or has been down
since before the image. They pass their check, and `nextval` repeats values. They stop later only if the image also lacks DDL. No
process that runs has any evidence, so the only fix is to wait for more tablet servers. Ignoring new servers would leave the stale
one, and would block a new cluster whose masters reboot before the first registration. Waiting for a majority of the registered
servers needs the catalog, which is not open during the check. It would also block `nyala recover`, which needs the masters, after a
power loss that destroys two of three tablet servers, so it needs a new override for the operator. Neither was built.

**Test.** One expected failure for each in `tests/known_bugs/test_limits_of_disk_checks.py`.
