# A restored table shared a sequence below its values

**Found by.** The independent check of the fixes to clients.

**How it showed.** After a copy of a table and then the owner of their serial sequence were restored, the next key was 1
under 3,000 rows.

**Cause.** The fix for [repeated values](table-restore-repeats-sequence-values.md) made the owner use the sequence
of the earlier restore, whatever its position.

**Fix.** The owner uses it only if it began beyond the owner's values, and otherwise gets its own. Advancing it would
not reach the blocks that gateways have reserved.

**Cost.** In that case the two tables no longer share a sequence. Restoring both with one command keeps it shared.

**Test.** `tests/process/interchange/test_table_restore.py`.
