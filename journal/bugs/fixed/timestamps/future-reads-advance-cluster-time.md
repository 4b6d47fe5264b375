# Reads moved cluster time ahead without bound

**Found by.** The independent check of clients' histories.

**Symptom.** 2,000 reads, each 0.45 s beyond the last, put cluster time 895 s ahead, which expired other roles' leases. Minutes of them
expired producers' records.

**Cause.** The limit of 500 ms counted from a clock that included the previous request's lead. A commit timestamp could lead by a minute.

**Fix.** Every client timestamp is limited to 500 ms beyond physical time, which is below the lead from which a clock continues. An earlier
version made the client retry such a read until time had caught up. It is refused instead, unless a server gave the client that timestamp.

**Cost.** Between servers that share no tablet and whose clocks differ by over 500 ms, a write can wait for a heartbeat to carry the time,
and so needs the masters.

**Test.** `tests/scenario/tserver/client_input_test.cc`.
