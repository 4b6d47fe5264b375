# `nyala recover` could not restart the successors of a missed split

**Found by.** The second independent check of the replicated core.

**Symptom.** Recovered masters had missed a split, and two of three tablet servers had lost their disks. The table stayed unreadable, although the third had all rows.

**Cause.** The masters adopted only successors with a majority, and the command restarted only listed tablets.

**Fix.** A successor that has a survivor and has lost its majority is adopted too. The command also waits 3 s for a new leading master, which until then counts no server as failed and reported nothing to recover.

**Cost.** None.

**Test.** `the_successors_of_a_missed_split_can_be_recovered` in `tests/scenario/master/unlisted_tablet_test.cc`.
