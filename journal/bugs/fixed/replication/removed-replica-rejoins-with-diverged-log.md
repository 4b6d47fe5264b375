# A removed replica rejoined a recovered tablet with a diverged log

**Found by.** The independent review of [recovery epochs](abandoned-group-replaces-recovered-one.md), on real processes.

**How it showed.** Repair removed a server that was down, so a later `nyala recover` from a lagging survivor did not abandon it.
It rebooted while the masters were down. They then added and promoted it with the rows that it had flushed in the abandoned group.
It returned 140,552 rows instead of 700, and lacked 348 rows that were acknowledged after the recovery.

**Cause.** The check of its disk adopted the survivor's term. The masters and the server took its recovery epoch from that term, so it
did not count as abandoned. It refused the ordinary removal as stale, since its membership index was the higher one.

**Fix.** Both take the epoch from the term of the replica's last entry. Such a replica has no entry of the recovered group, so no commit
of that group depends on it. A server ignores the command if its replica has no data, so that a repeated one does not cancel a copy or
change a tombstone. It then reports the replica again, as it does if the log has reached the new epoch.

**Cost.** A new learner whose checkpoint precedes the recovery is copied twice if it reports before its leader does, and the command
arrives before the first entry of the new epoch.

**Test.** `a_diverged_replica_is_discarded_after_it_adopts_the_recovered_term` in `tests/scenario/master/recovered_catalog_test.cc`.
Its first version had three replicas and passed without the fix: repair had no majority, so the recovery abandoned the server.
