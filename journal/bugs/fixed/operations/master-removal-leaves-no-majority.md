# `nyala master remove` could leave the masters without a majority

**Found by.** The check of a lead: that the command succeeds before a replacement has joined.

**Symptom.** One of three masters was down, and the operator removed a running one. The remaining two had no majority, so the masters stopped until the first returned.

**Cause.** The command allows the removal of a running master if the group needs its vote, which is meant for the replacement of a single master. It did not check the group that remains.

**Fix.** Most of the remaining voters must run. A replacement counts once it is a voter.

The lead itself is no bug. Removing a stopped master of three before its replacement has joined leaves two that must both run, as they had to before.

**Cost.** None.

**Test.** `no_removal_leaves_the_masters_without_a_majority` in `tests/scenario/master/membership_test.cc`.
