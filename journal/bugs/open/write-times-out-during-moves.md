# A write with a short timeout fails while its tablet moves across a broken link (open)

**Found by.** The simulator, in seed 9100142 at 86c60e91.

**Symptom.** A write with a timeout of 2 s fails with "no replica of tablet". The link between the leader and one voter is broken, messages take up to 20 ms, and
changes of server modes move the leadership three times in 0.7 s.

**Cause.** Partly known. The message is only the last transient error, from 0.9 s before the timeout. The first leader had logged the tablet's writes but not executed them
when it was removed, 0.7 s after this one began. Rerouting took 0.35 s. The client that got that error then received no further one until after the timeout, when a former leader answered
"not the leader", 0.8 s after its transfer. What the write waited for there was not traced.

**Fix.** None was tried.

**Test.** `known_bug_a_write_times_out_during_moves_across_a_broken_link` in `tests/scenario/client/known_outages_test.cc`. It has delays of up to 70 ms, and not the seed's schedule.
