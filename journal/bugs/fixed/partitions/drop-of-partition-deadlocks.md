# Dropping a partition deadlocked with a user of its table

**Found by** the independent check of the operator's tools.

**Symptom.** A transaction that read the table and then the partition, as `pg_dump` does, or the `DROP TABLE`, got 40P01.

**Cause.** The drop locked the partition's view, and then waited for the table.

**Fix.** It first waits for the table's users, and then takes all locks together: if one is not free, it releases the others and waits for that one. `ALTER TABLE` of a partition, and changes of the table's columns, do the same. Locking the table first, as PostgreSQL does, would deadlock with a query of the partition, which locks the view first.

**Cost.** A transaction whose earlier statement has locked the table can still deadlock with a query of a partition that it drops later.

**Test.** `test_change_of_a_partition_waits_for_a_user_of_its_table` in `tests/sql/ddl/test_partitions_as_tables.py`.
