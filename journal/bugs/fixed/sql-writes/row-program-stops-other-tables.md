# A slow row program stopped all other tables

**Found by.** The independent check of the core.

**Symptom.** One upsert of 32 rows of 4 MB with five `lower(body) NOT LIKE` conditions delayed a query of another table by 6 s. With 20
conditions the delay was 39 s, and the upsert gave 40003.

**Cause.** The dry run and the apply each held the store's mutex for a batch of 32 rows. The event loop takes that mutex to read the
store's status.

**Fix.** After 50 ms of rows with programs, both release the mutex for 5 ms. They do so where loading a page already could. The query now
takes 0.15 s. Only ending the slice would not have covered the dry run, which evaluates a whole chunk in one call.

**Cost and limits.** One clock reading per row with a program, and up to 10% for writes that evaluate for over 50 ms. The event loop still
waits for a single row.

**Test.** `tests/sql/write/test_slow_row_programs.py`.
