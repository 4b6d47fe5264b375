# Kafka ingest stopped while the masters were down

**Found by** the independent review of the fixes for ingest.

**Symptom.** A running process applied nothing, although its table had not changed.

**Cause.** [The fix for stale definitions](stale-definition-overwrites-renamed-column.md) read the definition before every commit. The fault test that required progress was changed to fit, which was wrong.

**Fix.** Tablets now reject a definition in which a name was reused, so the process continues with its last one. The test is restored.

**Cost.** It still waits before cluster version 6, and with `--ignore-unknown-columns`, where it could skip a new column's values.

**Test.** `test_paused_former_consumer_cannot_commit_its_batch`.
