# A running process skipped messages of a recreated topic

**Found by** the independent check of ingest.

**Symptom.** The new topic was read from the former one's offset.

**Cause.** The topic's ID was fetched once.

**Fix.** It is fetched again before the first commit after a new connection, an error or an assignment. The first attempt returned `EINPROGRESS` from the connection callback, which librdkafka takes for a failure.

**Cost.** None.

**Test.** `test_running_process_detects_recreated_topic` in `tests/process/ingest/kafka/test_stream_identity.py`.
