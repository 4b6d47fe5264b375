# A copy of a data directory took the replicas from its running original

**Found by.** The independent check of operations.

**Symptom.** Two servers were added from copies of running ones. The tablets dropped to one voter, and after one failure 2 of 6
had no replica.

**Cause.** The copy took a new ID and named the original as its predecessor. The masters removed a replaced server from its
tablets at once, before the original's next heartbeat could object. A copied `--advertise` had the same effect.

**Fix.** A replaced server counts as failed only once neither the masters nor its peers have reached it for the liveness timeout.
Even then it is removed ahead of its replacement only if another identity reports from its address. Always adding first, as
proposed, would keep a wiped voter in its groups for the whole copy, and any reboot in those hours would need `nyala trust-disk`.

The test found two more paths. A copy registered with the masters while it was still asking its peers, and the masters' position
lags, so the original became the outdated one. Peers are now asked first. And the copy of an idle server is not outdated at all. A
server now also asks at its former address, and a running server refuses any claim to its own ID. That covers a cloned master too,
which gave two voters one ID. If the original cannot be asked, [lineages](old-copy-on-first-machine-loses-writes.md) stop one
of the two.

**Cost.** The repair of a wiped server starts 3 s later. A start while the masters and a peer are down takes 1 s longer.

**Test.** `the_copy_of_a_running_server_joins_as_a_new_one` and `the_copy_of_a_running_master_takes_a_new_identity` in
`tests/scenario/master/disk_evidence_test.cc`.
