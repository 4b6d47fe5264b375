# A load by files fails on saturated links

**Found by:** the first load of 3 billion rows with [attached files](../../../design/attached-files.md), on 60 machines with 3,000 tablets.

**Symptom:** After about 130 s, all 60 loaders ended with `OUTCOME_UNKNOWN: the retry is older than the tablet's retry records`. Four fifths of the rows in builds were returned.
No smaller run had shown it.

**Cause of the error:** A write's `first_attempt` is the time at which it entered a build, which may stay open for 40 s and is awaited for 90 s.
If that call fails, the write is ambiguous and keeps this time. Its repetition waits in `BulkSender`'s queue behind up to 2 GiB of returned rows, and arrives after `kRetryWindow`.
An ordinary write gets its time only when it leaves that queue.

**Cause of the returns:** Each machine sent 70 to 105 MB/s throughout, retransmitted 35 to 110 segments a second, and won about 350 elections.

| Builds that failed | Reason |
|---|---|
| 9,807 | The leader changed, so the clients sent the whole build again |
| 554 | A member did not answer a step of the copy within 10 s |
| about 770 | A member was being replaced, or was not ready. The masters' balancer made about 2,460 copies |
| 138 | The file expired before its entry |

`FileLoadSender` has a fixed window of 512 KiB per server, and a leader accepts a write at once. So nothing slows 60 loaders as the links' queues grow, where the row path's `SendWindow` does.
The queues probably caused the elections and the failures of peers, and each of those added traffic.

**Fix:**

| Defect | Change | Not chosen |
|---|---|---|
| A change of the leader ended a build | Any member builds, and the leader only logs. The command has a retry record of its own, so the builder repeats it freely | Letting only a former leader finish: the clients would still follow the leader, and split each tablet's rows among three small builds. Deduplicating on the leader: a new one may have flushed the first entry and removed its file |
| An ambiguous write expired in a queue | The record of an attached write lasts an hour and has one outcome, so the repetition takes its `first_attempt` when it is sent | A command that resolves a tablet's writes at once. It needs its own retries, and its own handling of splits |
| A build that waits two minutes for a slow server could only be rejected | The client renews the first attempt of its waiting writes | A longer window for attaches, which the records of ordinary writes would not cover |
| Fixed windows | The client uses a `SendWindow` that tolerates 15 ms of queue, and members fetch files as background responses | A target that follows the jitter, which a queue raises |
| Files expired in an unbounded queue of transfers | A build waits while a member has 64 MiB to fetch | |
| A lagging member or a new preferred leader failed a build | Only a member that is down counts, and a new configuration repeats the copy's rounds | |

**Tests,** in `load_file_test.cc`: `attaches_each_row_at_its_first_attempt_on_slow_links_while_leaders_move`, `repeats_ambiguous_writes_after_a_delay_beyond_the_retry_window` and `attaches_builds_that_wait_for_longer_than_the_retry_window`.
