# A table that was restored alone lost COLLATE "C"

**Found by.** The independent check of the operator's tools.

**How it showed.** `upper`, `ILIKE` and two `CHECK` constraints gave other results for non-ASCII text.

**Cause.** The masters' rules of a table recorded no collation.

**Fix.** They list the columns with that collation, the only one besides the default. A backup of an earlier version
lacks the list.

**Cost.** None.

**Test.** `test_a_restored_column_keeps_its_collation` in `tests/process/interchange/test_table_restore.py`.
