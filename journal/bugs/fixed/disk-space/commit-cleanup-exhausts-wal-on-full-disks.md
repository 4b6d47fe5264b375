# Forgetting commits used up the WAL on full disks

**Found by.** The independent check of the core.

**Symptom.** Within a minute of the disks filling, an idle cluster could no longer drop a table.

**Cause.** Each short session leaves a commit record, which the tablets forget after a minute with entries that a full disk does
not refuse.

**Fix.** A full server does not start to forget commits.

**Test.** `commits_are_not_purged_at_the_expense_of_the_reserve` in `tests/scenario/master/full_disk_test.cc`.
