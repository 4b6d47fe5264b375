# A master that was deposed during a TRUNCATE aborted

**Found by.** The simulator, in seed 83010840, and then the independent check of a recorded history

**How it showed.** The master ended with `check failed: is_leader_` just after it had stopped leading. The fix for
resends across a `TRUNCATE` had introduced this.

**Cause.** `ProducerService::save_producers` read the catalog once its entry had applied. An entry can commit under the
next leader.

**Fix.** It answers `NOT_LEADER`, and the tablet server repeats the request. Every other callback of a proposal or a
wait in `src/master` was read, and checks the leadership.

**Cost.** None.

**Test.** `a_master_applies_the_saved_records_after_it_was_deposed` in `tests/scenario/client/truncation_faults_test.cc`, which aborts without the fix.
