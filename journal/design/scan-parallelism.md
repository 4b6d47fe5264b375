# Threads per scan

**Problem.** One request can be a point read, 50 tablets of 10,000 rows, or 8 tablets of 600,000. Row counts do
not predict the cost, because a filter on recent rows prunes five sixths of the blocks.

**Design.** A scan starts with one worker. Before each step it extrapolates the CPU time so far to the unclaimed
morsels and starts more workers while each would have enough to do. It uses thread CPU time: with elapsed time, an
overloaded machine would look like a large scan and get still more threads.

**How much is enough.** The benchmark's queries without writes, 12 servers with 50 leaders each, 6 million rows,
2 scan threads a server. Two alternating runs each; the machine was too busy for latencies to mean anything:

| Least work per worker | Scan CPU per scanned row |
|---|---|
| 0.3 ms | 9.8 and 8.9 ns |
| 0.8 ms, plus 1 ms per MB of state | 7.5 and 8.8 ns |
| Never a second worker | 7.5 and 7.3 ns |

With 3 servers of 8 large tablets it was 8.0 and 6.8 ns at 0.3 ms, and 7.2 and 5.9 ns at 0.8 ms.

The first guess of 0.3 ms was too low. In its profile, merging the second worker's state took 6% of the scan
threads' time, and waking and sleeping another 8%. The choice is 0.8 ms with the term for the state's size, which
still gives a 10 ms scan all its threads.

The estimate still gave nearly every small request a second worker, because the first step runs on cold caches.
It now discounts 0.25 ms. With 12 servers of 50 small tablets, scan CPU went from 7.8 and 8.7 ns per row to 6.9 and
6.4 (with and without writes; one run each, together with a change to the prefetching of statistics).

**Order of morsels.** They were first claimed tablet by tablet, so all workers read one tablet at a time and shared
its mutex. Now consecutive morsels are of different tablets and different parts. On 3 servers with 8 leaders of
500,000 rows and 6 scan threads, in the one pair of runs that had idle cores, a whole-table aggregate fell from 2.8
to 2.0 ns per row (p50 5.2 to 4.5 ms) and one over recent rows from 4.0 to 3.4 ns (3.8 to 2.9 ms). In the other pair
the machine was saturated, so workers hardly overlapped, and the new order was slightly worse (1.9 against 1.7 ns, and
3.4 against 2.8).

Reading the thread's CPU clock is a system call, and four of them were 10% of a point read's time on the pool
thread. A job of one step now makes two, the second after its response is on its way.

**Not done.** Running point reads on the event loop would save two wake-ups, but a cursor may have to read a file.
