# A sole master with a damaged identity file deleted the catalog

**Found by.** The independent check of operations.

**Symptom.** After one flipped bit in `identity`, or without that file, the master created a new cluster and removed the intact
catalog as suspect data.

**Cause.** A lost identity was always replaced, and a first master without a cluster ID always created a cluster.

**Fix.** A master takes its ID from the name of its only replicas directory, and the cluster ID from the catalog. Other masters
refuse its claim and rebuild it, as before. Refusing to start would have kept the files, but nobody could have written a new
identity. No cluster is created while any master has a replica or suspect data.

**Test.** `a_single_master_with_a_damaged_identity_keeps_its_catalog` in `tests/scenario/master/disk_evidence_test.cc`;
`test_a_single_master_without_its_identity_file_keeps_its_catalog`.
