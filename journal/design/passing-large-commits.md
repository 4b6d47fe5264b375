# Requests that pass a large commit

**Problem.** A staged transaction locked its tablets, and their logs stood still during its dry run and its execution. An `UPDATE` of 5 million rows delayed every request to its table by over a second.

| Option | Verdict |
|---|---|
| Write uncommitted versions, and stamp them at the commit | Undo logs, merges and the scan cache all rely on the order of timestamps. Not built |
| Build the changed rowsets beside the live ones, as a merge does, and swap them at the commit | The only option under which scans do not wait either. It is a redesign of merges. Not built |
| Interleave the slices with later writes in the store | Snapshots between the first and the last slice could never be served for those rows |
| A Bloom filter of the commit's keys | The first false positive stops the log, which at 250,000 rows/s is immediate |
| **Lock an interval, check it in the background, and answer later writes from a dry run** | Built |

The dry run needed no new step. The coordinator already reserved its keys before such a prepare, and repeats the reservation while it is contended.
Both the early dry run and the backlog are local to a replica, so the log means the same with and without them. Only the interval is part of the protocol.

Wrong guesses:

- Tasks of 4,096 rows made a commit crawl on an executor whose tasks wait long. They now have 32,768 rows while the tablet has no other writer.
- The leader first answered the reservation at once, because it looked at a summary that lacked the reservation's own entry. The simulator did not show that, since a dry run takes no time there.
  The tests that wait for a blocked tablet passed when they should have failed.
- A prepare with DDL inherited the interval too. A commit under the older catalog could then vote beside it and take effect after it. A review found that.

## Measurement

`bench/transaction_delays.py --rows 5000000 update`, in seconds, one run each on a busy machine. It precedes the fix of the second wrong guess.

| | The update | Slowest other write | Slowest read by key | Slowest aggregate of updated rows |
|---|---|---|---|---|
| fdebf22f | 5.8 | 1.59 | 1.62 | 1.67 |
| After | 6.9 | 0.15 | 0.10 | 1.19 |

## What remains

- Tables with a version column use neither the early dry run nor the backlog, because their outcomes depend on when tombstones expire.
- A scan above the commit timestamp waits for the execution, whatever its rows.
- The lock is one interval per tablet, so an update of scattered rows covers nearly all keys.
- A write into the interval during the execution stops the entries behind it. Keeping the reservation until the end would park it instead.
