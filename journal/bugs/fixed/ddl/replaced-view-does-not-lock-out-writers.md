# A replaced view does not exclude writers

**Found by** the independent check of DDL and migrations.

**Symptom.** A write through a view went to the former table after a migration had copied that.

**Cause.** Only the locks of tables counted.

**Fix.** A read also counts as locked if the transaction has locked a view that leads to the table. The search uses a catalog snapshot without the transaction's own commands, which have removed those dependencies.

**Cost.** Direct writers of the table fail the migration too.

**Test.** `tests/sql/ddl/test_locks_between_gateways.py`.
