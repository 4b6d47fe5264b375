# The portal's warm-up and overload

**Problem.** `dense` did not sustain 5,000 `portal` queries a second, and [twelve machines](../results/twelve-machines.md) completed about 140.

**Setup.** One server of `full`: 50 million rows in 50 tablets, 4 threads and 12 GiB. The machine's 32 cores had a load average of 60 to 130, and the server got about one of them.
Rates therefore say little, and CPU times are from `perf`.

## Where the time goes

| State | Finding |
|---|---|
| With complete [clustered copies](clustered-copies.md) | A query takes 350 µs in the scan threads and 90 µs on the event loop, so 4 cores allow at most 9,000 a second. No function has over 7% |
| While the copies grow | Under 100 queries a second, for 10 to 27 s. Adding the blocks takes 6 to 7 s of CPU time, mostly under the copy's mutex |
| One server of `dense`, during its writes | It fell 5 s behind on 0.66 cores. A scan waited 7 ms (p99 44) for the writes below its snapshot, and 100 connections allow 20 ms per query at that rate |

## Growing a copy

One scan at a time now adds up to 48 blocks, and holds the mutex for 256 rows. The others hide those rows and continue. Twelve sessions ran 6,000 customer queries from empty copies:

| | Seconds, in every run | CPU seconds of adding blocks | Of all scans |
|---|---|---|---|
| Before | 24.7, 28.6, 24.7; 12.7, 31.0, 18.3 | 6.4, 7.3, 6.9 | 15.6, 17.1, 14.9 |
| Only a prefetch of the source rows | 17.5, 23.5, 16.4 | 5.3, 6.2, 6.6 | 13.1, 15.9, 17.1 |
| Only one adding scan | 27.1, 30.6, 25.1; 15.9 | 6.7 | 19.0 |
| Both, and a prefetch of string bytes that was not kept | 20.7 | 4.9 | 18.2 |

**These runs show no gain from the single adding scan.** The rate rises earlier but more slowly, and the copies may have been incomplete at the end. With the whole mix after a restart, 12,000 queries took 37 s against 30 and 28.
The probable reason is that the other scans take the builder's share of the one core. It was kept because three of four cores were idle in that phase on twelve machines. Its gain there is not measured.

## Overload

A gateway's slots can keep the servers' queues too short to reject anything, so the excess waits in the gateway. That wait now counts toward the 500 ms after which an overloaded server rejects a query.

**This does not bound the backlog.** A simulated scenario shows the rejection. But with 950 connections, 256 slots and 9,000 offered queries a second, neither build rejected one, and they ended 15 s (after) and 38 s (before) late, in one run each.
Probably no server ever had the 128 waiting queries that a rejection needs. A pool of 100 connections never has them.
Rejecting in the gateway's own queue was not built: it would also fail the point reads of 5,000 sessions, which wait about as long.

## Point reads

[Reading at the fetched timestamp](../bugs/fixed/timestamps/later-snapshot-missed-a-commit.md) removed their Raft round, without a measurable gain. With 64 sessions, three servers and no writes,
the servers took 57, 53 and 58 µs per read before, and 50, 43 and 63 after. [The gateway](gateway-query-costs.md#point-reads) remains the limit.

Not built: a read by key could pass the uncommitted entries that do not write its keys. The leader would have to decode them on its event loop.
