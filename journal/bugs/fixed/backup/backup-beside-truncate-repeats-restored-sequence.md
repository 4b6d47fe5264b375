# A backup of a restored table repeated sequence values beside `TRUNCATE`

**Found by.** The independent check of the operator's tools.

**How it showed.** While a session reloaded another table without a pause, a table with a text key from a sequence was
restored alone, used, backed up and restored again. The sequence then repeated a key.

**Cause.** The restore stored the random number from which gateways derive the sequence's ID, and not that ID. A
gateway's correction failed after any new entry of the DDL log, so the backup found no reservation.

**Fix.** The restore stores the derived ID. If the sequence's name is taken, only a gateway knows the ID, and until its
correction a backup treats the sequence as after a recovery. Truncations no longer fail that correction.

By reading, they can still delay the masters' list of SQL object names after a restore or a native drop. No sequence
value depends on that, and it was not reproduced.

**Cost.** In a backup before that correction, a sequence with a taken name can need `setval` after its restore.

**Test.** `tests/process/interchange/test_restore_stored_rules.py`.
