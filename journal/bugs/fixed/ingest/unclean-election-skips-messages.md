# An unclean election made a stopped stream skip messages

**Found by** the list of known issues.

**Symptom.** A partition that was truncated, and grew past the stored offset again, continued there.

**Cause.** The position had no leader epoch.

**Fix.** It has that of its last message or marker. If the first message after an assignment has the same epoch, nothing was truncated. A lower one is an error. For a higher one, the member seeks to the position with its epoch, and librdkafka asks the leader where that epoch ends.

Passing the epoch in the assignment was the first plan. librdkafka validates only after a seek or a change of the leader. Reading the last applied message again fails once it has expired or was compacted.

**Cost.** One more request and fetch for each assignment after a change of the leader.

**Test.** `test_truncated_partition_is_detected` in `tests/process/ingest/kafka/test_stream_identity.py`. It uses mock brokers; no Kafka broker was available.
