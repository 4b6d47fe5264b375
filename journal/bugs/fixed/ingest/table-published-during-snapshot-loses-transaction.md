# A table that was published during a snapshot lost a transaction

**Found by** the independent check of ingest.

**Symptom.** After two `ALTER PUBLICATION ... ADD TABLE` in a row on a busy source, the second table lacked changes for good.

**Cause.** A new slot waits only for the transactions that began before its last phase, `ADD TABLE` waits for no writer, and pgoutput filters each change by the catalog of its own time. So a change could be neither in the snapshot nor in the stream. A new row filter or enum label had the same race.

**Fix.** The session reads the catalog before it creates the slot, and copies only tables whose publication and enum values are the same in the snapshot.

**Cost.** One more snapshot after such DDL.

**Test.** `test_publication_changes_during_snapshot` in `tests/process/ingest/postgres/test_changed_source.py`.
