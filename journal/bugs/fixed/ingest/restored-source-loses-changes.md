# A restored PostgreSQL source went unnoticed

**Found by** the independent check of ingest.

**Symptom.** A source that was restored with its slot, and had passed the stored position, differed from the tables without an error.

**Cause.** The position was only an LSN.

**Fix.** It also has the LSN and time of the last transaction. A restored slot precedes the first difference, so each session first decodes from the slot's position to the stored one, and requires the same last transaction, or none if that precedes the slot. Confirming only up to the last transaction was rejected: an idle publication would retain the log forever. A position of 0.5.0 is checked from its next transaction on.

**Cost.** A session whose slot is behind the position decodes from the slot's restart position twice.

**Test.** `test_restored_source` in `tests/process/ingest/postgres/test_changed_source.py`.
