# Writing a spill file exceeded the memory limit

**Found by** the independent check of storage. While a replica copy lasted over a minute under
writes, the other servers peaked at about 340 MiB under a limit of 256 MiB.

**Cause.** `write_spill_file` built up to a whole segment of 64 MiB in one growing string.

**Fix.** It writes whenever 1 MiB is buffered. The same case then peaked at 225 MiB, in one run.
A start still reads each spill file whole, before the caches fill.

**Test.** `src/wal/spill_file_test.cc`. The original case takes 100 s, because segments are
released by age.
