# An upgrade hid a table from SQL

**Found by:** the independent check of operations.

**Symptom:** After the upgrade from 0.2.0, a table gave 42P01 if it had ever got a column whose default had a literal
such as `'english'::regconfig`.

**Cause:** 0.3.0 added a check of new defaults, and ran it in the replay too.

**Fix:** The replay does not check the commands of `ALTER TABLE`, because the version that logged them has accepted
them. A comparison of the two versions' checks of tables showed no other new one.

**Test:** `tests/compatibility/test_stored_ddl_log.py`, whose fixture 0.2.0 began.
