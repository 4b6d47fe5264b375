# A native change scan misses a renamed enum value

**Found by** the independent check of suspected bugs.

**Symptom.** After `ALTER TYPE ... RENAME VALUE`, a native change scan returned no row, so its reader's copy kept the former label.

**Cause.** Only gateways knew when a label had changed.

**Fix.** The masters derive that from the SQL rules in the DDL log, and return its timestamp with the table. An earlier start gives `SNAPSHOT_TOO_OLD`, as in SQL.

**Cost.** Such a consumer must reload its destination.

**Test.** `tests/sql/ddl/test_outdated_handles.py`.
