# COMMIT in a loop over a large cursor failed

**Found by:** The independent check of the fixes. One of them caused it.

**Symptom:** A procedure got 55000 at its first COMMIT after 256 MiB of rows.

**Cause:** The commit rewinds a scrollable portal, but NyalaRewind had discarded its rows.

**Fix:** The portal stops being scrollable when the rows are discarded, unless the commit has already rewound it.

**Cost:** None.

**Test:** `test_loop_over_a_cursor_can_commit` in `tests/sql/read/test_rewind.py`.
