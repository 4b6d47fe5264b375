# A crash right after a clock step reversed two commits

**Found by.** `restarted_masters_remember_the_clock_of_stopped_servers`, when another fix changed its simulated schedule. It was not reproduced on real processes.

**How it showed.** Two of three servers started with clocks 20 s ahead, acknowledged a write, and were killed at once with the masters. The third committed below it.

**Cause.** A majority of the tablet servers did not wait for the masters, and their floors are only in memory.

**Fix.** After a step of more than 1 s, acknowledgements wait until a majority of the masters has saved it.

**Not covered.** Writes must continue without the masters, so the wait needs their current grants and ends after 1 s, at the next tick.
A step while they are down [can still reverse commits](server-majority-misses-witnessed-time.md).

**Cost.** One round trip to the masters and one save, after a start, a step, or a pause of more than 0.5 s.

**Test.** `the_masters_save_a_step_before_its_first_write_is_acknowledged` in `tests/scenario/client/write_lease_test.cc`.
