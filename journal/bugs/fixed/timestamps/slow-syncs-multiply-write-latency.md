# Slow syncs on the timestamp voters multiplied the latency of a write

**Symptom.** With syncs of 1.2 s on all of three simulated servers, a write took 12 to 24 s. This was never released.

**Cause.** The clock upper bound was 500 ms ahead, so it had expired by the time that it was durable. Every vote and acknowledgement waited for one or two
further syncs, and a fetch that waited for two exceeded its timeout of 2 s and began again.

**Fix.** The margin is four times the shorter of the last two WAL writes, between 500 ms and 8 s. A write then waits for at most three syncs.
[A longer fetch timeout](../../../design/timestamp-tablet.md) gave 8 to 9 s.

**Cost.** A server with such a disk resumes further ahead after a crash. The syncs of its start take up part of that, and the greater margin starts from physical time,
so restarts do not accumulate it.

**Test.** `a_write_waits_for_few_syncs_of_slow_timestamp_voters` in `tests/scenario/client/commit_order_test.cc`.
