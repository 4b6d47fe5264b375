# Range drops of two tables deadlocked with ranges that had not started

**Found by.** The check of a lead from [the same deadlock in one table](range-drop-deadlocks-with-unstarted-range.md), in the simulator.

**Symptom.** The masters' commands were lost while each of two tables got a range and lost another. Two clients died in commits on one table's old range and the other's new one. Both tables stayed unavailable.

**Cause.** A new range starts once each dropped tablet has its version or is fenced. The masters sent that version only to the listed tablets, and each fence waited for a commit on the other table's new range.

**Fix.** They send it to the dropped tablets too. A leader with a version that a recovery of the masters has lost now gets it under the usual rule for such versions. That form was not run.

**Cost.** None.

**Test.** `UnstartedRangeTest` in `tests/scenario/client/added_range_test.cc`.
