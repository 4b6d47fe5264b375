# Two clusters split one topic

**Found by** the independent check of ingest.

**Symptom.** Each got half of the partitions.

**Cause.** Their default groups were equal.

**Fix.** The default `group.id` ends with the cluster's ID, [from cluster version 6 on](default-group-changes-during-upgrade.md).

**Cost.** ACLs and monitors of the default group need the new name, or `--group nyala.TABLE`.

**Test.** `test_each_cluster_reads_all_partitions` in `tests/process/ingest/kafka/test_stream_identity.py`.
