# Producers' retry records exceeded the memory limit

**Found by.** The independent check of recorded histories.

**How it showed.** The retry records of producers grew past `--memory-limit`, and nothing slowed or refused them.

**Cause.** They stayed in memory for 7 days, and the write pressure did not count them.

**Fix.** A flush [moves them to files](many-producers-keep-few-sequences.md). Until then they count as write buffers, so they cause
flushes and backpressure as rows do. Refusing new producers instead would have limited a cluster to fewer than it is meant to serve.

**Cost.** That of the files. Up to 16 KiB per tablet stay in memory.

**Test.** `tests/process/python/test_many_producers.py`.
