# COPY took a snapshot for each row

**Found by:** The independent check of commits, as a lead.

**Symptom:** A `STABLE` function in a default or a constraint saw a commit in the middle of `COPY`.

**Cause:** No executor encloses the function's queries, so they shared no snapshot.

**Fix:** `COPY FROM` opens a snapshot scope.

**Test:** `test_stable_function_of_copy_reads_one_snapshot` in `tests/sql/write/test_write_functions.py`.
