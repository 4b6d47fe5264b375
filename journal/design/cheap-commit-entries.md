# The cost of a commit over 1,000 tablets

**Problem.** SQL batches with one row per tablet reached a quarter of the native rate on three servers, and a seventh on a busier machine. The servers' event loops were saturated.

**The wrong guess** was that the second log entry causes that. With 64 writers, whose entries share each tablet's Raft messages, a row cost the loops more than with 4: 27 µs against 18. Natively it costs 6.

| Share of the loops' time, with 8 writers and 333 leaders per server | |
|---|---|
| The leader's applies: the prepare, the commit and the rows, each with cold caches | 40% |
| The request with the prepares | 12% |
| Followers' appends | 9% |
| The request with the commits | 5% |
| The resolver, which listed every replica's transactions every 20 ms | 5%, and 14% with 64 writers |
| Other Raft work, the kernel and timers | 29% |

## Changes

| Change | Reason |
|---|---|
| After 64 inline applies in 4 ms, the others go to the executor in tasks of 64 | A hand-off per tablet costs as much as the apply. Such a task never blocks, so a file read of one tablet delays no other. A limit per loop iteration left a sixth of the loop's time inline, because its iterations became shorter |
| The resolver samples the log position of leaders every 60 ms, and lists transactions only when the first prepare is about 0.7 s old | No timeout is shorter. The samples tell since when a step has been applied, so a recovery starts at most 40 ms later than before |
| Followers build no reply, a request's entries share one allocation, and the home's address is validated once | Each replica made about 18 allocations per transaction |

## Result

Three servers with 333 leaders each on an idle machine, and batches of one row per tablet. Each figure is one run of 5 s, and the second column includes the [commit in one round](one-round-commit.md), which guarded batches do not use.

| | Before | After |
|---|---|---|
| SQL, 16 writers: rows per second and server | 50,700 | 65,700 |
| Its CPU per row, in the loop and in all threads | 17.7 and 26.1 µs | 11.6 and 25.0 µs |
| Native: rows per second and server | 203,900 | 171,000 |
| Its CPU per row | 4.8 and 8.6 µs | 5.6 and 11.2 µs |

The ratio rose from 0.25 to 0.38, or to 0.32 of the earlier native rate. The target is 0.5. The work has mostly moved to other threads.
The native rate fell in this run, although its loop time had fallen beside other load. The run was not repeated, so a regression of saturated one-row entries is not excluded.

## Decisions that ride on the next entry

Not built. The commit's request and its share of the Raft work are about a seventh of the loop's time, and its apply would remain. Entries that arrive in one iteration already share their messages and syncs.
To save more, a leader must hold a decision until the next batch arrives. A read above the commit timestamp would then wait for a whole log entry, where it now waits for the rest of one or not at all.
A guarded upsert, whose client waits for the execution, would wait for the delay too.
