# Concurrent writes of the largest rows exceed the least memory limit

**Found by.** A search for further ways past the limit.

**How it showed.** Eight writers of rows of 30 MB take servers with a limit of 256 MiB to 258 to 318 MiB, with three
replicas. Rows of 15 MB stay within it, and so does the restart after a kill.

**Cause.** A row is one log entry, which is never split. A leader holds the request, the entry, the WAL's batch and one
frame per follower, and then the page and two copies of the previous values. It also follows the other leaders, whose
entries it cannot refuse.

**Fix.** **Open.** [Fewer copies and earlier eviction](bug-unaccounted-objects-exceed-memory-limit.md) lowered the peak from
425 MiB. The rest needs sockets and a WAL that send an entry without copying it.

**Test.** `tests/known_bugs/test_largest_rows_exceed_memory_limit.py`.
