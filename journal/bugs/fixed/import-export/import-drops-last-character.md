# Import dropped a file's last letter

**Found by:** The independent check of clients and connectors.

**Symptom:** `Hanoi` became `Hano` in windows-1258 without a final line break.

**Cause:** The decoder waits for a combining mark, and was never flushed.

**Fix:** It is flushed at the end of the input.

**Cost:** None.

**Test:** `test_the_last_character_is_decoded` in `tests/process/interchange/test_import_ambiguity.py`.
