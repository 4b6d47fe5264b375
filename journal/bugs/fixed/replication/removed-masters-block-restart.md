# A majority of the masters did not restart with removed ones in `--masters`

**Found by.** An independent check, as a lead. It was reproduced on the simulator.

**Symptom.** Five masters had been reduced to three. After all were killed, two of the three waited for "a majority of the masters".

**Cause.** Without a leader, the disk check took the majority of the configured addresses, in case the disk was an image from when the group was smaller.

**Fix.** It uses the group's own configuration if the boot record proves the disk, or no registered tablet server objects to it.

**Cost.** None.

**Test.** `a_majority_of_the_masters_restarts_with_removed_ones_in_its_flags` in `tests/scenario/master/silent_witness_test.cc`.
