# A restore of a partition succeeded without rows

**Found by** the review of the fixes for partitions.

**Symptom.** `pg_restore --table` of a dropped partition created a view without a range, and with `--clean` it left the present rows. Both exited with 0.

**Cause.** A dump stores a partition's rows as data of its table, and the partition as a view.

**Fix.** Under the settings of a dump, creating a partition gives 0A000 if the session has not tried to create its table, and has either dropped the partition or finds no range for it.
[`--data-only` was fixed later](data-only-restore-has-no-rows.md), and [the open bug](../../open/partition-is-a-view.md) says why the rows cannot be restored.

**Cost.** After such a failure with `--clean`, the range has its rows but no name, until the statement runs in another session. That also affects `--clean --schema-only` of a partition alone.

**Test.** `test_restore_of_a_partition_alone_fails` in `tests/sql/ddl/test_partitions_as_tables.py`.
