# A slow dry run never commits

**Found by.** The independent check under stress.

**How it showed.** An UPDATE of 30,000 rows of a table larger than memory never commits, and blocks other sessions.

**Cause.** `collect_votes` aborts a prepare after at most 8 s and 5 µs per row, although the participant is working.
Each attempt repeats the dry run, which decodes a page for almost every row.

**Fix.** **Open**, and not yet attempted.

**Test.** `tests/known_bugs/test_slow_dry_run_never_commits.py`.
