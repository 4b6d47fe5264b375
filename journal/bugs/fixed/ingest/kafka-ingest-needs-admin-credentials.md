# Kafka ingest needed admin credentials

**Found by** the independent review of the fixes for ingest.

**Symptom.** With read-write credentials, a first start or a rewrite ended the process.

**Cause.** The history of a table came from the DDL log, which holds password verifiers.

**Fix.** A new read-only method returns that log without its statements.

**Cost.** A renamed table's former stream is noticed only from cluster version 6 on.

**Test.** `test_read_write_credentials_follow_a_rewrite`.
