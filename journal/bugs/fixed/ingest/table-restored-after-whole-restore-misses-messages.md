# Restored positions were accepted for any table

**Found by** the independent check of the operator's tools.

**Symptom.** After a whole restore, a table that was replaced from an earlier backup, or created again, silently lacked messages.

**Cause.** A restored position has the IDs of its backup, so it was not checked at all.

**Fix.** If the position table was restored, the stream's table must stem from the same backup, or succeed a table that does. The names of the staging tables in the DDL log identify the backup. Positions that are restored into their own cluster also continue in their original table, which the first fix rejected.

**Cost.** None. Positions of 0.5.0 are still accepted. Those that `pg_restore` has loaded have [their own rule](dumped-positions-accept-later-table.md).

**Test.** `test_restored_positions_need_the_table_of_their_backup` and `test_restored_positions_continue_in_their_original_table` in `tests/process/ingest/kafka/test_stream_identity.py`.
