# On full disks, the last tablets of a dropped table were never deleted

**Found by.** `commits_are_not_purged_at_the_expense_of_the_reserve`, once an unrelated change had shifted its timing.

**Symptom.** Two tablets were deleted, and the other two kept trying to resolve their transactions with them.

**Cause.** A server answered for a deleted tablet only after it had saved its ID in the file `retired`, which a full disk cannot store.

**Fix.** It answers as soon as the masters have named the ID. Only forgetting the replica's record needs the file.

**Cost.** None.

**Test.** That test, in `tests/scenario/master/full_disk_test.cc`.
