# Abandoned servers returned if recovered masters had never known them

**Found by.** The independent check of the fixes for recovered masters.

**How it showed.** The survivor had missed the registration of two servers, which were lost too. After `nyala recover`, they started
while the surviving tablet server was down. The masters adopted their old group, and the rows from after the recovery were lost.

**Cause.** The abandonment marks a server's record, and skipped those without one. They then registered as new.

**Fix.** The entry creates their records, with the addresses from the memberships. The command now probes those addresses too.
That alone did not fix the reported case: a restarted replica reports an earlier membership, so the masters abandoned former members.
They now also refuse a server that has not heard them since their recovery, and has a replica of a recovered tablet without being its voter.

By reading, that misses a server which the masters know and which never restarted, since it does not register.

The reverse order was harmful too. Masters that missed a `nyala recover` keep the old group's higher membership index, and deleted the
new group's replicas. They now delete none while the leader reports a lower index. Their record still stayed outdated, so the tablet counted as
unavailable and was not repaired. [Recovery epochs](abandoned-group-replaces-recovered-one.md) have fixed both.

**Cost.** Such a server is rebuilt, like an abandoned one. One that has other replicas too deletes only those of recovered tablets:
see [leftover-replica-discards-sole-copy.md](leftover-replica-discards-sole-copy.md).

**Test.** `AbandonedServersTest` and `no_replica_is_deleted_after_a_missed_recovery_of_its_tablet` in `tests/scenario/master/recovered_catalog_test.cc`.
