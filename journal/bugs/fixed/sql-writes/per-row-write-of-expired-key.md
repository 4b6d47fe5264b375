# A key of a dropped range failed a write with atomic_commit = off

**Found by:** A reading of the code while related bugs were fixed.

**Symptom:** Just after the drop, an UPDATE through another gateway gave 40003 (partial commit).

**Cause:** Only the atomic commit omitted the keys of dropped ranges.

**Fix:** The per-row commit counts an update or a deletion of such a key as skipped.

**Cost:** None.

**Test:** `test_write_ignores_the_keys_of_a_dropped_range` in `tests/sql/transaction/test_write_buffer.py`.
