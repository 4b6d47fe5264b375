# Dropping a partition deadlocked with a user of its table

**Found by** the independent check of the operator's tools.

**Symptom.** A transaction that read the table and then the partition, as `pg_dump` does, or the `DROP TABLE`, got 40P01.

**Cause.** The drop locked the partition's view, and then waited for the table.

**Fix.** It first waits for the table's users, and then locks the table. If a query has locked the view meanwhile, it releases the table, and locks the view and then the table. `ALTER TABLE` of a partition, and changes of the table's columns, do the same. Keeping the table's lock, as PostgreSQL does, would deadlock with a query of the partition, which locks the view first. A first version kept alternating between the two locks, and starved under load.

**Cost.** It can still deadlock, as before, if both kinds of users arrive while it waits. A transaction whose earlier statement has locked the table can still deadlock with a query of a partition that it drops later.

**Test.** `test_change_of_a_partition_waits_for_a_user_of_its_table` and the next test in `tests/sql/ddl/test_partitions_as_tables.py`.

The remaining deadlock is `tests/known_bugs/test_partition_ddl_deadlocks.py`.
