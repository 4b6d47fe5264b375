# Deleted positions did not replay an idle topic

**Found by** the independent check of ingest.

**Symptom.** Nothing was replayed until the next message.

**Cause.** Only a commit noticed the deletion.

**Fix.** An idle member reads its tokens.

**Cost.** One read per second for each idle thread.

**Test.** `test_deleted_positions_replay_idle_topic` in `tests/process/ingest/kafka/test_stream_identity.py`.
