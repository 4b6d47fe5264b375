# Kafka positions from `pg_restore` were accepted for any table

**Found by** reading the fix of [restored positions](table-restored-after-whole-restore-misses-messages.md).

**Symptom.** After a `pg_restore`, a table that was created again, or restored from an earlier dump, silently lacked messages.

**Cause.** Only `nyala restore` leaves the identity of its backup in the DDL log, and any other position table passed the check.

**Fix.** A dump drops its tables, creates them, loads the rows and then adds the primary keys. So the stream's table, or one that it succeeds, must have been created before the position table got its key. No other table may have given up its name since the position table was created, and it must not stem from a backup.

**Cost.** A table that is restored once more from the same dump, before the stream's first commit, is rejected too. The error says how to continue. A table that [precedes the positions](dumped-positions-accept-earlier-table.md) was still accepted, and its fix has replaced this one.

**Test.** `test_dumped_positions_reject_a_later_table` and `test_dumped_positions_continue_in_the_table_of_their_dump` in `tests/process/ingest/kafka/test_stream_identity.py`.
