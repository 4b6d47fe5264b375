# A write fails after a long rewrite

**Found by** the independent review of [the fix that lets writes wait without limit](long-reload-makes-writes-unknown.md).

**Symptom.** An autocommit write that had waited for another gateway's rewrite for longer than `nyala.commit_timeout` sometimes got 55P03, whose text blamed concurrent writes.

**Cause.** After the commit, each attempt fails until the writer's gateway has applied the rewrite. The wait had used up the deadline for retries, and the minimum of 8 attempts takes only milliseconds.
The first test did not delay the replay, and so passed without the fix.

**Fix.** The longest attempt does not count toward the deadline. Restarting the deadline after every long attempt was rejected: a slow statement that always conflicts would never end.

**Cost.** A statement that always conflicts gives 55P03 one attempt later.

**Test.** `test_wait_for_a_rewrite_leaves_time_for_retries` in `tests/sql/ddl/test_waiting_writers.py`.
