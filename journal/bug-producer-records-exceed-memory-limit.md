# Producers' retry records exceed the memory limit

**Found by.** The independent check of recorded histories.

**How it showed.** The retry records of producers grow past `--memory-limit`, and nothing slows or refuses them.

**Cause.** `RetryRecords::record_write` has no bound, the records last 7 days, and the write pressure does not count
them.

**Fix.** **Open**, and not yet attempted.

**Test.** `tests/known_bugs/test_producer_records_exceed_memory_limit.py`.
