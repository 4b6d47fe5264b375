# Restored positions left a replication slot

**Found by** the independent check of the operator's tools.

**Symptom.** A slot that was created after the backup kept the source's log, also after `--remove`.

**Cause.** The restore lowered the generation, and only the slots of earlier generations are dropped.

**Fix.** A session raises its generation above those of the stream's slots. That is a fenced commit, so a paused process cannot drop its successor's slot.

**Cost.** None.

**Test.** `test_slot_of_a_later_generation_than_a_restored_state_is_dropped` in `tests/process/ingest/postgres/test_stalled_streams.py`.
