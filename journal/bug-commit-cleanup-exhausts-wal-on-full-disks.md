# Forgetting old commits used up the WAL of full disks

**Found by.** A tester of the core.

**Symptom.** After many short sessions the disks filled. `DROP TABLE` then freed nothing.

**Cause.** The steps that forget commit records may use the WAL's reserve, and left no room for the entry that closes a tablet.

**Fix.** A server with a full disk starts no such cleanup, except for a tablet that is being deleted.

**Test.** `the_cleanup_of_commits_uses_no_space_of_a_full_disk` in `tests/client/transaction_test.cc`.
