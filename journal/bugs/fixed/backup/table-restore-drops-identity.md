# A table that was restored alone lost its identity column

**Found by.** The independent check of the operator's tools.

**How it showed.** If another default of the table used the identity's sequence, as in `currval('orders_id_seq')`, the
restored column was no identity, without a notice. A `serial` column could likewise lose its sequence to the other column.
After `ALTER SEQUENCE ... AS bigint` on an `int` identity, the restored table refused all rows.

**Cause.** The rules have one record for each column that uses a sequence, and the first one created it. `ADD GENERATED`
accepts no type for the sequence.

**Fix.** The record of the identity or owning column comes first. For a `serial` column in a backup before 0.4.0, the
sequence's generated name shows that column. Another type is set with `ALTER SEQUENCE`. The restores that earlier versions
logged replay as before.

**Cost.** None.

**Test.** `test_sequence_of_two_columns_keeps_its_owner` and `test_identity_sequence_keeps_its_type` in
`tests/process/interchange/test_table_restore.py`.
