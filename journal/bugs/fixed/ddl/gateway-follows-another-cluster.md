# A gateway used the masters of another cluster

**Found by.** The independent check of operations.

**Symptom.** Masters that started without their disks created a new cluster. `nextval` began at 1, and an upsert overwrote 10
rows. After a restore into a new cluster, one table showed the rows of another. Native clients had the same fault.

**Cause.** No request of a client named its cluster, and table IDs start at the same number in each.

**Fix.** Responses carry the cluster ID. A client keeps the first, and sends it with each request. A gateway keeps it in memory
that all its processes share, and that survives a crash restart. Tablet servers do the same when they resolve transactions, since
a foreign master would abort a committed one. The refusal is `UNAVAILABLE`, so everything resumes when the right disks return.

**Cost.** 8 bytes in each frame. A client of a cluster that is gone must be restarted.

**Test.** `a_new_cluster_rejects_the_clients_of_its_predecessor` in `tests/scenario/master/disk_evidence_test.cc`;
`test_a_gateway_takes_no_sequence_values_from_a_master_without_its_disk`.
