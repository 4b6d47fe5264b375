# Many wide tablets exceed the memory limit

**Found by.** The independent check under stress.

**How it showed.** An empty table with 1,000 columns and 3,000 tablets takes a server far beyond its memory limit, also
at a restart.

**Cause.** By reading: each replica keeps copies of the schema, outside every account.

**Fix.** **Open**, and not yet attempted.

**Test.** `tests/known_bugs/test_wide_tablets_exceed_memory_limit.py`.
