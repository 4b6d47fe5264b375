# One failed sync of a staging file discarded the replica

**Found by.** The independent check of storage.

**Symptom.** After one `ENOSPC` from `fdatasync`, the replica was replaced by a copy.

**Cause.** The error was turned into `CORRUPTION`, because a repeated flush would have trusted a later sync.

**Fix.** The error keeps its code, and the replica fails with it. It is reopened, and the replay writes the chunks again.

**Test.** `a_replica_is_reopened_and_not_copied_after_a_failed_sync` in `tests/scenario/master/staging_space_test.cc`.
