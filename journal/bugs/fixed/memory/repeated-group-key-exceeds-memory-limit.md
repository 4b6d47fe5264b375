# Groups that share a long key exceeded the memory limit

**Found by** the independent check of distributed queries.

**Symptom.** A `UNION` of 30,000 groups with one constant key of 25 kB took a server to 810 of 256 MiB.

**Cause.** The state interns the key once. The result copied it for each group, and was charged afterward.
[The earlier fix](repeated-string-exceeds-memory-limit.md) of repeated strings missed group keys.

**Fix.** An aggregation adds up the lengths of its keys before it decodes them: for its result, its order, its group filter and
its top candidates. Beyond its limit it fails, and a gateway evaluates the query itself.

**Cost.** One more pass over the groups for each string key. A native scan whose decoded keys exceed the client's 1 GiB now fails.

**Test.** `test_groups_that_share_a_long_key` in `tests/process/cluster/test_read_memory.py`.
