# Where a slow request's time went

**Problem.** Several runs had stalls of unknown cause, such as 1.2 s in one `dense` run of 0.2.0. Histograms showed that requests were slow, but not why.

| Option | Result |
|---|---|
| A trace that follows each request through Raft, the WAL and apply | Not built: entries of many requests share each message and sync |
| The kernel's counters at the start and end of each request | `/proc/stat` takes about 0.1 ms on 32 CPUs |
| **Stage times per request, and a history of stalls per process** | A request looks up what overlapped it |

The counters are sampled every 250 ms, and at the end of a long request. "Long" was first 10 ms, which on a loaded machine meant most scans, and 1.1% of the scan threads' time. It is now 25 ms.

A request that waits in its socket during a stall seems to arrive after it, so a stall that has just ended counts too. A leader cannot see its followers' disks, so each server also logs its own slow syncs and stalls.

**What it showed.** In a `dense` run with a threshold of 15 ms, the slowest writes were large ones, as the bulk load sends: 588 ms, with 426 ms of loop lag and 206 ms of CPU wait. During the
traffic no request took over 39 ms. **The stall of 1.2 s is not explained:** it did not recur in eight runs of 25 to 77 s, three of them of 0.2.0, whose slowest request took 50 ms.
