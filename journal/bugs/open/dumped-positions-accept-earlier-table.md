# Kafka positions from a dump are accepted for an earlier table (narrowed)

**Found by** reading the fix of [restored positions](../fixed/ingest/table-restored-after-whole-restore-misses-messages.md).

**Symptom.** A table is restored from one dump, or created empty, and then `nyala_ingest_positions` is loaded from a later dump. The stream skips the messages between the two without an error.

**Cause.** A dump has no identity that a table keeps, and the DDL log does not show where rows came from.

**Attempt.** The order of the DDL log [rejects a table that follows the positions](../fixed/ingest/dumped-positions-accept-later-table.md). In the opposite order, the log equals that of a correct `pg_restore --data-only` into existing tables. An empty table proves nothing either, because its rows may have been deleted. A complete fix needs a storage parameter with which `pg_dump` records its snapshot for each table, which was not built, and which `--data-only` would omit.

**Test.** The expected failure in `tests/known_bugs/test_dumped_positions_accept_earlier_table.py`.
