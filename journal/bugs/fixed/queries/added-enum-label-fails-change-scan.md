# Adding the former label of an enum value failed native change scans

**Found by:** the review of the fix for renamed values.

**Symptom:** After `RENAME VALUE 'a' TO 'z'`, a later `ADD VALUE 'a'` gave a new consumer `SNAPSHOT_TOO_OLD`.

**Cause:** The new value is stored with a suffix, and the masters took any new difference between a label and its stored text for a rename.

**Fix:** Only another label of a known stored text is one.

**Cost:** The masters keep all labels of a table's enum columns.

**Test:** `test_consumer_fails_only_after_an_enum_value_is_renamed`.
