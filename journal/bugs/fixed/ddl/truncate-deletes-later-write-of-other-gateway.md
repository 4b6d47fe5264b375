# TRUNCATE and reload deletes another gateway's write

**Found by** the independent check of SQL suites.

**Symptom.** A row that another gateway committed between the reload and its `COMMIT` was lost.

**Cause.** The commit checked removed tablets only if the transaction had read them.

**Fix.** Every scan after a removal, of any table, becomes the time since which the removed tablets must be unchanged.
A timestamp at each `DROP` was rejected, because a drop alone must work without the tablets. Without a later scan, a concurrent write is ordered before the removal.

**Cost.** A reload beside writers of its target fails with 40001. A drop that a query follows needs the tablets.

**Test.** `tests/sql/ddl/test_locks_between_gateways.py`.
