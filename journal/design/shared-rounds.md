# Scan coordinators and shared rounds

**Problem.** Six gateways of 8 cores should serve 22,000 queries/s, which leaves about 2 ms of CPU time per query. In 0.6.0, a session sent one call per server through the
[shared client](shared-client.md) and merged the responses itself. On 60 servers that took 2.7 to 3.2 ms per short query, and each server spent 160 to 390 µs on it, mostly per request and not per row.

## Design

| Question | Chosen | Rejected |
|---|---|---|
| Where the coordinator lives | A plain `Client` in further threads of the shared client, so that routing, retries and merging exist once | Batching the relayed calls: the session would still encode, decode and merge 60 messages |
| Where forwarding hooks in | Inside `TableScanner`, after its checks of the plan, names and snapshot | A second scanner class, which would repeat those checks |
| Another table version or generation in the coordinator | The session adopts the version and starts again, or reads the tablets itself | A generation per call: a batch and a view serve many sessions at once |
| `catalog_commit_time` | Per scan | The coordinator's maximum: a session would wait for, or fail on, DDL of tables that it never read |
| Large merges | On pool threads from 256 KiB on | Declining them: the servers would scan twice, and views could not serve those plans |
| A slow or failing plan in a batch | The server omits it, and the client sends it alone. The protocol needs no error per plan | A deadline after the median plan: under overload, queueing would turn batches into single requests. A response per plan: decoding 60 responses with their tablet lists is what a round saves |
| Which plans are batched | Index lookups | All: an uncached aggregation would be started, omitted and started again. Repeated ones have views |
| When a round starts | At the end of the last, or 100 µs per server after its start | With each fetch: one starts every millisecond, so a batch would have one or two plans |
| Routes of dropped tables | The coordinator is replaced once over half of its tables have been unused for 10 minutes | Removing a table from a `Router`: tablets of older versions point to it |

Only the chosen designs were built. The reasons against the others come from reading the code and from the costs below.

## Measurement

60 servers with 2 threads each on one machine of 32 cores, 3,000 tablets, 240,000 rows with the portal's indexes, and no writes. The gateway was pinned to 8 CPUs, which the servers also used.
pgbench sent prepared statements: the three portal queries in equal shares, with customers drawn from a Zipf distribution and one tracking code.
Each figure is from 2 to 4 s on an otherwise idle machine, in CPU µs per query. The new version includes the views and the cheaper index probes, and a table this small shows fixed costs only.

| Load | Version | Queries/s | Backend | Shared client | Each server: scans; event loop | TCP segments sent by the gateway |
|---|---|---|---|---|---|---|
| 128 sessions without pauses, three alternating runs | 0.6.0 | 1,570; 1,742; 2,022 | 2,126 to 2,373 | 581 to 642 | 103 to 110; 50 to 56 | 30 to 31 |
| | New | 3,046 (cold); 4,169; 4,434 | 330 to 406 | 278 to 418 | 28 to 41; 20 to 33 | 8 to 10 |
| 3,300/s, two runs | New | 3,252; 3,284 | 373 to 388 | 387 to 443 | 35 to 44; 30 to 31 | 12 to 14 |
| 200/s | 0.6.0 | | 1,795 | 1,385 | 191; 198 | 77 |
| | New | | 421 | 2,050 | 144; 209 | 77 |
| 200 `status_board`/s | 0.6.0 | | 1,429 | 1,254 | 127; 193 | 76 |
| | New | | 414 | 1,700 | 61; 189 | 72 |

`nyala bench` at 3,000 portal queries/s and 2,000 rows/s had a p50/p99 of 7.5/43 ms, and its 24 checked answers were right.

| Step | Its own gain |
|---|---|
| Forwarding alone, at 200/s on a loaded machine | The backend's 1.4 to 1.8 ms became 0.37 to 0.45 ms. The shared client took 1.5 to 2.1 ms |
| Rounds | Nothing at 200/s, where each query is alone. With only `find_by_code` at 3,200/s, 3.8 segments instead of 69, and 0.18 ms of the shared client instead of 2.1 |
| Combined lookups, on a loaded machine | Seven values in one plan cost a server 220 µs and one value 188, so a further value costs 5 µs. A further plan in a batch cost about 55 |

## Wrong guesses

- The backend's planning, catalog checks and output were expected to matter. Its profile is flat, except that a sixth went to walking the 3,000 tablets in `bind_plan`. Most of that is gone.
- Combining lookups seemed to save little once they shared a request. But compiling 40 columns and opening 50 directories happens per plan.
- Spreading lookups over all coordinators put half of them on the thread that has the table's views. They now avoid it.

## What remains

Since then, a feed's rounds and the batches [share their packets](portal-loads.md).

- **A round costs its thread about 1.5 ms** with 60 servers, of which sending is a third. At 3,300 queries/s the busiest scan thread, which runs both a feed's rounds and the batches, was 70 to 75% busy.
  One request per server for both, or one cached assignment of tablets to servers, would reduce that. So would a longer interval.
- All aggregations and top-N scans of one table use one thread, however many CPUs the gateway has.
- A batch ends with its slowest server, and only then sends its omitted plans.
- Key lookups and scans without an index share only their fetch.
- A session still decodes and keeps each table's routes, and lists the tablets of each scan: 5% of its CPU time with 3,000.
- The mean latency at 3,300/s was 9 or 10 ms in two runs and 25 ms in a third. The servers had made thousands of takeovers on this oversubscribed machine, which is the likely cause, and was not traced.
