# The parts of a split scan missed a range

**Found by.** The independent check of the native clients.

**Symptom.** After a range was dropped and added again, the parts returned 1,000 of 2,000 rows.

**Cause.** The worker knew no tablet in its part, so it asked no server, and nothing revealed its old routes.

**Fix.** A scan without a tablet first asks the masters.

**Test.** `a_part_without_a_known_tablet_finds_it` in `tests/scenario/client/added_range_test.cc`.
