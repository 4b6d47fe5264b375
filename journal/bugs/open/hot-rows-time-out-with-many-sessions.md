# Updates of hot rows timed out with hundreds of sessions (narrowed)

**Found by.** The fifth independent check of the connectors.

**How it showed.** 400 sessions each updated the same four rows once, and 360 failed with 58000 after 30 s.

**Cause.** A waiting commit polls with a backoff that grows to 100 ms with its waiting time. Only the oldest may proceed, so each
handover waited for the slowest poll.

**Fix.** A tablet counts the older reservations, and the server derives the `retry_delay` from that. The client restarts its backoff
when that delay decreases. No format changes: earlier clients treat the answer as any other `RESOURCE_EXHAUSTED`.

| 300 statements, one run each on a busy machine | 4 sessions | 32 | 300 |
|---|---|---|---|
| Four rows, before | 1.2 s | 13.8 s | 18.2 s |
| Four rows, after | 1.4 s | 1.6 s | 1.6 s |
| One row with `RETURNING`, before | 0.7 s | 2.3 s | 17.3 s |
| One row with `RETURNING`, after | 1.0 s | 1.0 s | 1.2 s |

**Open.** The original case runs on four CPUs. With other work on them, at load averages of up to 158, it passed four runs in 19 to 24 s
and timed out in two. Each poll was a log entry, which is the likely cause. The leader now holds its reply
until the keys are free, so a waiting commit logs one entry in 350 ms. At a load average of 104, 300 updates of four rows then took 3.3 to 3.8 s instead of 5.2 to 5.6 in 32 sessions,
and 5.1 to 5.3 s instead of 6.6 in 300. Each still takes four log entries in sequence. On four shared CPUs at a load average of 80, the 400 sessions then took 4.4 to 5.3 s in four runs, without a failure. By that rate, about 2,400 would reach the timeout. The expected failure `commits_of_the_same_rows_time_out_behind_a_lossy_link` in `tests/scenario/client/known_bugs_test.cc` shows it in virtual time.
In seed 106004938, a contended commit with a timeout of 2 s also failed behind a broken link. Its log suggests that it spent 1 s on its own rerouting, and then waited for
a commit whose client was rerouting. `contended_commits_wait_for_at_most_one_rerouting_per_client` in `tests/scenario/client/rerouting_test.cc` bounds that sum.

Increments no longer wait for each other: see [hot counters](../../design/hot-counters.md). The case remains for other checked writes, such as a compare-and-set.

**Cost.** If many older reservations end at once, the next commit notices that after up to 350 ms instead of 100 ms.

**Test.** `a_long_queue_for_the_same_rows_does_not_time_out` in `tests/scenario/client/transaction_test.cc`, in simulated time.
