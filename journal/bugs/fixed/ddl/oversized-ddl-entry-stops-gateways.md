# Adding 5,000 ranges made the DDL log unreadable

**Found by:** the independent check under stress.

**Symptom:** One statement added 5,000 ranges to a table of 1,000 columns. It failed with 54000 although it had
committed, and no gateway started again.

**Cause:** Each range change had a copy of the table's definition. With that fixed, the statement still failed with 40003
on a busy machine, and its tablets were never created on any. The master used a whole core for minutes and answered nobody:

- Each range stored its own copy of the definition for its first replicas, and the command to the tablet server had all 5,000,
  which is more than a message holds. It was built again for every retry.
- Each pass decoded and validated the schema twice per range, only to read its version.
- Each change decoded, validated and encoded the schema.

**Fix:** For the entry, see [the same bug with columns](large-ddl-entry-stops-all-gateways.md). Ranges that are placed
together share one definition, and a master converts an older catalog when it loads it. The version is read and written in
place, and a request decodes a schema once.

| One run each, at a load of 30 to 50 on 32 cores | Before | After |
|---|---|---|
| The statement | 40003 after 105 s | 24 s |
| CPU time of the master | 103 s | 1 s |
| Resident memory of the master | 920 MiB | 41 MiB |

**Cost:** The catalog's file has format version 5.

**Test:** `tests/sql/ddl/test_ddl_log_size.py`, the first two tests.
