# A backup split a transaction with DDL

**Found by:** the independent check of operations.

**Symptom:** A backup had the writes of a transaction without its new table or view, or its view without its writes.

**Cause:** The tables and the end of the DDL log came from a listing after the snapshot. It missed a transaction that was
prepared and not yet decided, and included later DDL that changed no table.

**Fix:** The backup reads the log's position before and after it chooses the snapshot, scans one row of each table so that
earlier transactions are decided, and lists again. It starts over if a definition in between may precede the snapshot, and
otherwise ends the log at the first position. The proposal was to cut the log at the first later commit timestamp, but DDL
without writes has none.

**Cost:** One short scan of each table. A backup makes up to 200 attempts under continuous DDL.

**Test:** `tests/process/interchange/test_backup_during_ddl.py`.
