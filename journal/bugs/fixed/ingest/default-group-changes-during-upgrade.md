# Kafka's default group changed during a rolling upgrade

**Found by** the review of [the fix for two clusters](two-clusters-split-one-topic.md).

**Symptom.** Processes of 0.5.0 and of this release each got all partitions of a stream, and kept fencing each other. They lost and repeated nothing, because they share the positions.

**Cause.** The cluster's ID was added to the default `group.id` whatever the cluster version.

**Fix.** A member chooses its group each time it joins, and adds the ID only from cluster version 6. After the finalization, the first restarted process fences the others, which then join its group.

**Cost.** Two clusters still share a default group until then, and while all their processes keep running.

**Test.** `tests/compatibility/test_kafka_group_before_finalization.py`.
