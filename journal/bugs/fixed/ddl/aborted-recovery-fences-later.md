# An aborted recovery fenced the sequences much later

**Found by.** The independent check of the fix for [a crash during the recovery](../sequences/recovered-master-crash-repeats-sequence.md), which caused it.

**How it showed.** A master with `--recover-incarnation` was killed before it had forced the membership, and the other masters returned.
When it next led, every `nextval` failed with 55000.

**Cause.** Only the entry that records the recovery cleared the mark in the identity file.

**Fix.** A master that will force no membership also clears the mark once its log ends with a committed configuration that has another
voter. No master can join while the mark is set, so that configuration cannot follow a forced one. A flag that meets another leader
now has no later effect either.

**Cost.** None.

**Test.** `a_recovery_that_forced_no_membership_fences_nothing_later` in `tests/scenario/master/interrupted_recovery_test.cc`.
