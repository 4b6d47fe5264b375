# A distributed query repeats all its stages for one stale route (open)

**Found by.** The simulator, in seed 370103318 at fdebf22f.

**Symptom.** A query of 0.8 s with a timeout of 2 s fails with "no attempt has succeeded". No fault ran.

**Cause.** Each of three attempts failed after 0.7 s, when a late stage reached a tablet that had just been split or moved. Any failed task ends the attempt, and the time of failed attempts counts toward the timeout.

**Narrowed.** Seed 811006749 near 7f2fcb07 failed in the same way. The first eight attempts that only had stale routes no longer count toward the timeout, so the query
is delayed but succeeds (`an_attempt_with_stale_routes_does_not_use_up_the_timeout` in `tests/scenario/client/query_test.cc`).

**Open.** The stages are still repeated. A task that has not read its inputs yet could be sent to another replica.

**Test.** `known_bug_a_stale_route_repeats_all_stages` in `tests/scenario/client/query_test.cc`.
