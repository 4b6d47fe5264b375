# A late heartbeat let a truncation skip the drain

**Found by.** The fourth independent check of the core.

**How it showed.** Heartbeats stalled for 1 s. Meanwhile a range was added, a producer wrote to it, and the table was truncated. The resend applied again.

**Cause.** The masters took a live voter that had not reported a replica for one without data, and dropped the tablet without saving its producers' records.

**Fix.** That conclusion now needs a heartbeat that was sent after the drop: the second one to arrive. A replica of a truncated table that has failed with a log gets
10 s to open its files again.

**Not covered.** A tablet that elects its first leader and takes a write between those heartbeats and the arrival of the drop. [That was fixed later](../producers/delayed-commands-drop-tablet-without-drain.md).

**Cost.** Dropping a tablet that never started takes up to 1 s more. Truncating one whose majority is damaged takes 10 s more.

**Test.** `survive_a_truncation_before_the_first_report_of_their_tablet` in `tests/scenario/client/removed_records_test.cc`.
