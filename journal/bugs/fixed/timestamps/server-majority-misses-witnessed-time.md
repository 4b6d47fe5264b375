# Disjoint sets of processes commit out of order

**Closed in 0.5.0** by the [timestamp tablet](../../../design/timestamp-tablet.md). Any two sets of processes that can write share a voter. Test: `test_majorities_that_run_one_after_the_other_commit_in_order`.
The rest describes 0.4.0.

**Found by.** The review of the fix for [rebuilt masters](rebuilt-masters-forget-witnessed-time.md).

**How it showed.** One of three tablet servers ran alone with the masters, with a clock 55 s ahead, and acknowledged a write. All were killed. The
other two started without the masters, and committed 50 s below it. The reverse sequence fails too: two servers with fast clocks write without the masters,
and then the third writes with them.

**Cause.** Servers whose machines refuse the calls count towards the half that a lease from the masters needs. So the two kinds of lease can have no process in common.

**Fix.** None is possible while both sets may write. Each starts from the same disks and gets the same messages whether or not the other has run before,
so only the wall clocks can order them. The error is at most the difference of those clocks.

**Attempt.** A build did not count the refusals. It refused the single server's write in both sequences. But the crash of most tablet servers then stops
the writes of every healthy tablet, against the promise of [the manual](../../../../docs/guide/recovery.md#failures) that a majority of the masters and of each tablet's replicas is enough to resume.
Scenario tests of the client and the master failed, among them `the_last_running_server_keeps_its_lease_from_the_masters`. The change was dropped.
A complete fix of that kind would also make tablet servers save the timestamps that they witness. The other choice, no writes after a start without the masters, was not built.

**Test.** `tests/known_bugs/test_server_majority_misses_witnessed_time.py` shows both sequences.
