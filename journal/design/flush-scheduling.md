# When tablets flush

**Problem.** In Kudu, tablets that fill at the same rate flush at the same time, which pushed write p99 to 1.8 s.
Here the shared WAL adds a second trigger, which asks all tablets at once.

**First design.** Flush a tablet at 64 MiB of buffer or of unflushed log, with jitter, and whenever the WAL asks.

- The buffer was the wrong measure. A page that is updated continuously is dirty again right after a flush, so a
  tablet with more than 64 MiB of hot pages would have flushed back to back. The threshold now counts only
  unflushed log bytes; the buffer matters only under memory pressure.
- With 24 tablets a server, no tablet reached 64 MiB before the WAL reached its 1 GiB target. All flushes were
  then requested together, and under a bulk load the WAL grew to 1.4 GB a server. A restart after `kill -9`
  took 5.5 s to open that WAL and 2.8 s more to answer a query (6 servers at once, busy machine).

**Choice.** While the server's unflushed writes exceed 256 MiB, flush the tablet that has the most. That spaces
flushes evenly at any write rate, and the WAL's target is twice that. In a similar run the WAL held 0.5 GB a
server, and the restart took 3.5 s and 1.7 s (3 servers, busier machine, so not a controlled comparison).
The cost is more flushes: 119 instead of 44 while loading 6 million rows, which also left more of the data
flushed (1.16 GB against 0.74), at the same 6.3 microseconds of CPU per row.

Flushes that are not urgent run one at a time in the lowest-priority pool. Compactions have their own slots,
so that a merge of several seconds cannot hold back another tablet's flush.

**Idle cost.** Examining 150 idle replicas every 250 ms was 18% of an idle server's CPU time, so an idle server
polls once a second.
