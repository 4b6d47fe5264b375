# A burst of large aggregations failed for memory

**Found by** the independent review of the code below SQL, as a lead: one query failed with 58000, "all scans need N bytes".

**Symptom.** Of 300 concurrent distinct counts over 240,000 rows, at a limit of 256 MiB, 163 failed with 58000 within 39 s. The first query ended after 10.8 s.

**Cause.** That of [the joins](concurrent-joins-stop-completing.md): a scan that could not grow was rejected, and the client sent it again without a reservation.

**Fix.** The server starts such a scan again, with a reservation of 1.5 to 4 times its growth, for which it waits in order.
In one run of the same burst, 155 queries completed within 20 s, and the other 145 were refused with 53000. Half of all had ended after 1.6 s.

**Test.** `QueryTest.concurrent_scans_wait_for_their_memory` in `tests/scenario/client/query_test.cc`.
