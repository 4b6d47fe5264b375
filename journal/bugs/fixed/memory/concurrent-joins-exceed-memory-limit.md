# Concurrent distributed joins exceeded the memory limit

**Found by** the independent review of the code below SQL.

**Symptom.** 48 concurrent joins took a server to 554 of 256 MiB.

**Cause.** Up to 4,096 tasks could load at once, each with 8 fetches. A response was charged only once it was decoded.

**Fix.** [Tasks are admitted by their memory](concurrent-joins-stop-completing.md). A task's reservation covers one fetch, and each further
concurrent one has its own. That also bounds the responses that the sources encode. A cancelled task releases its reservation
within 100 ms, even if a source is silent.

**Test.** `tests/process/cluster/test_concurrent_query_memory.py`.
