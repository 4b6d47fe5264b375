# A new range stopped its table after a recovery

**Found by.** The third independent check of the core.

**Symptom.** `nyala recover` had left one of three servers. A range was added, and no scan of the table succeeded until more servers joined. `TRUNCATE` did the same.

**Cause.** Only `CREATE TABLE` checked that its tablets can be placed.

**Fix.** Both are rejected like it while fewer servers remain than the replication factor. Servers that are merely down still count, so those changes wait for them as before.

Placing the tablets on fewer servers would acknowledge writes with fewer replicas than the user has asked for, also without a recovery.

**Cost.** None.

**Test.** `no_range_is_added_or_truncated_that_cannot_be_placed` in `tests/scenario/master/unlisted_tablet_test.cc`.
