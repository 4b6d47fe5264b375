# Rows that grow exceed the memory limit

**Found by.** The independent check under stress.

**How it showed.** Storing 1 MB in each of 1,000 existing rows takes 1.5 to 1.9 times the memory limit.

**Cause.** Only appends bound a block's strings, and flushes and merges copy a grown page several times.

**Fix.** **Open.** With one of the copies removed, the peak was still 384 MiB under a limit of 256 MiB. A grown block
must be split.

**Test.** `tests/known_bugs/test_grown_blocks_exceed_memory_limit.py`.
