# A TRUNCATE waited for a tablet whose only replica had campaigned

**Found by.** The independent check of the fix for [tablets that never started](truncate-waits-for-uncreated-tablet.md).

**How it showed.** As there, but the lost disk hung first, and its server granted a pre-vote.

**Cause.** Any term counted as a sign that the tablet had run, although a candidate has one too.

**Fix.** For a running replica, only a log entry counts, and only on a live server: the last report of a dead leader caused the same wait.
A replica whose creation failed on a full disk did not cause that wait:
it votes, and is then copied.

**Cost.** None.

**Test.** `tests/scenario/master/unstarted_tablet_test.cc`.
