# Kafka positions from a dump were accepted for an earlier table

**Found by** reading the fix of [restored positions](table-restored-after-whole-restore-misses-messages.md).

**Symptom.** A table is restored from one dump, or created empty, and then `nyala_ingest_positions` is loaded from a later dump. The stream skipped the messages between the two without an error.

**Cause.** A dump has no identity that a table keeps, and the DDL log does not show where rows came from.

| Option | Result |
|---|---|
| [The order of the DDL log](dumped-positions-accept-later-table.md) | It rejected only a table that follows the positions. In the opposite order, the log equals that of a correct `pg_restore --data-only` |
| A storage parameter with the dump's snapshot | It describes a table's definition, and `--data-only` loads the rows of another dump under it |
| A line with the snapshot in each table's `COPY` data | PostgreSQL could no longer restore such a dump, and the restore would have to store it somewhere |
| A digest of the table in the dumped positions | Exact, but it costs a scan of the table in each dump of the positions and at the next start, and fails after any legitimate change |
| A confirmation (chosen) | No silent loss, and it deletes the first option's code |

**Fix.** Positions from a dump stop the stream, unless its table is still the one that they were written for. The error prints an `UPDATE` that confirms them, and keeps the topic's ID and the encodings of keys.

**Cost.** A correct restore of a dump needs that statement too. `nyala restore` does not.

**What remains.** SQL may change a stream's table and positions, so rows that replace those of an existing table, or of one that `nyala restore` has created, count as such a change.

**Test.** `test_dumped_positions_reject_an_earlier_table` and `test_dumped_positions_continue_once_they_are_confirmed` in `tests/process/ingest/kafka/test_stream_identity.py`.
