# Queries under CPU overload

[Overload control in the client](overload-control.md) has replaced this admission.

## Problem

In the first 30-minute run, other jobs took most of the machine's CPU for six minutes. Queries fell 316 s
behind their schedule, and one point read took 62 s. Some backlog is unavoidable, because the benchmark is
open loop. But 100 connections cannot make a point read wait for a minute unless work multiplies.

## Reproduction

`nyala bench --fault overload` runs three busy processes per CPU. On an 8-core VM with a quarter of `dense`,
each of three tablet servers then gets about 0.27 cores instead of 0.45. Writes take their part first.

With 25 connections the servers still scanned 25% to 46% of the offered rows and recovered when the overload
ended. With 100 connections, three runs of a 120 s overload collapsed:

| | Normal | Under overload | In the minute after it |
|---|---|---|---|
| Reads in progress on the three servers | 0 to 3 | Up to 12,288, their limit | 2,400 to 11,700 |
| Scan CPU per row | 3 to 4 ns | 490 to 1,230 ns | 2,000 to 7,800 ns |
| Rows scanned, of those offered | 100% | At most 1% | About 1%, on 7 busy cores |

The slowest query took 225 to 406 s and the slowest write 7 to 66 s. Two runs had 160 and 171 failed queries,
and one had 26 elections.

## Three causes

1. **A waiting scan gets more expensive.** It reverts every write that is newer than its snapshot, when it reads
   each block. Over the intervals of one run, scan CPU per row was about 3.7 ns plus 11 ns per second of read
   latency, or 300 ns per newer write. Each read in progress thus adds 6.6 ms of work per second. Once the
   reads in progress add more than the server's CPU share, which was 23 reads here, latency grows without bound.
2. **Reads went on after their caller had its answer.** A reissued call had no timeout and kept its
   connection, so the server finished it, at that growing cost.
3. **One query sent the same tablets again and again.** Starved servers miss the 150 ms of a ping in turns,
   and each miss reissued the tablets to the next replica, which often still had them.

**A wrong guess.** The low-priority pool was the first suspect. But a scan here needs 2 ms of CPU and moves
to that pool after 50 ms, so it got there only after cause 1 had inflated it. The pool was left unchanged.

## Options

Each row is three or four runs of a 90 s overload with 100 connections, on separate 8-core VMs whose speeds
differ by up to 2x. The first four rows ran one build on the same three VMs.

| Change | Rows scanned, of those offered | Scan ns per row | Most reads in progress | Slowest query, s | Slowest write, s |
|---|---|---|---|---|---|
| None | 2, 3, 5% | 54 to 134 | 3,138 to 12,288 | 146 to 279 | 3 to 30 |
| Cancellation, for cause 2 | 1, 4, 11% | 24 to 229 | 2,066 to 12,288 | 100 to 182 | 3 to 68 |
| Admission, for cause 1 | 3, 20, 21% | 8 to 74 | 266 to 4,112 | 77 to 169 | 2 to 25 |
| Both | 9, 36, 43% | 5 to 27 | 106 to 4,487 | 57 to 112 | 0.7 to 17 |
| **Both, and one call per tablet and replica** | **20, 32, 46, 76%** | **3 to 10** | **81 to 718** | **26 to 76** | **0.4 to 2.9** |

These rows used the first version of admission, described below. The run with 4,487 reads from 100 connections revealed cause 3. The last row also has the hedge budget, which
limits reissues for slow servers but not for silent ones; I did not separate the two. In that row the slowest
query is the open-loop backlog, which was gone within 20 s of the overload's end.

**Admission** makes a query wait before its snapshot exists. An overloaded server delays its answer to the
request for the latest snapshot. The snapshot is the greatest of the answers, so it is fresh when the last
server admits the query. No request fails, and the order is that of arrival.

Not built:

- A queue in front of the executor. The client has chosen the snapshot by then, so it ages all the same.
- Newest first. It keeps fresh scans cheap, but starves the old ones.
- A fixed number of reads per server. The right number depends on the CPU share, which the server does not know.

Two mistakes in the first version, both found by tests:

- A refusal was answered through the executor, so it waited in the queue that it was meant to avoid.
- Cancelled reads counted as overload. One server with a stuck executor then delayed every query, although the
  clients had already moved its tablets to other replicas.

## The bounded wait that undid it

The first version admitted one more query every 25 ms without overload, and any query that had waited 5 s. It passed
every 90 s overload, and collapsed after 60 s of a ten-minute one. Once a server completes fewer than 20 queries a second,
all 100 connections reach the limit of 5 s, and the queue no longer holds anything back.

The wait now has no limit. Two queries a second pass during overload, so that reads without admission cannot starve
the rest, and otherwise the rate adapts slowly, because its effect shows up to a second later. Ten minutes of overload:

| Admission | Rows scanned | Scan ns per row | Most reads | Slowest write | Failed queries | Elections |
|---|---|---|---|---|---|---|
| With the 5 s limit, one run | 4% | 72 | 874 | 85 s | 3 | 0 |
| **Adaptive rate, two runs** | **36, 41%** | **4.8, 4.4** | **160, 122** | **4.8, 3.6 s** | **0** | **0** |

The two builds also differ by unrelated changes. The price: a backlog drains on about 3.5 of the 8 cores,
where the servers used 5.2 without admission and with 25 connections.

## Admission on completion

The adaptive rate above recovered slowly: on separate machines, saturated servers used 2.1 of 4 cores, and nothing was ever rejected. It is gone, with its five constants.
Each scan that ends now admits two queries, one or none, depending on how late the running scans are. Lateness is a time, so it accounts for the cost of scans and the available CPU time without estimating either.

| Option | Result |
|---|---|
| Each server rejects by itself, without a queue | Not built. A query needs all of 60 servers, so independent rejections leave almost none |
| A query waits only at the server that rejected it | Not built. Each of 60 servers would admit its own window, so all together 60 times too many |
| A window per client | Not built. Sessions have separate clients |
| **A query waits at all its servers, in order of arrival, and a full queue rejects** | The slowest server sets the rate, and its queue never runs empty |

Admission has its own request, since the earlier one also confirmed the leadership of every tablet. A client that was delayed asks first, which saves the other servers a wasted scan.
A queue below 128 queries rejects nothing, so that a connection pool on a starved machine only slows down.

In the model of `query_admission_test.cc`, at three times the capacity, the server completes its capacity within 2% and no query waits over 600 ms. On real processes, with three servers confined to four CPUs
of a heavily loaded machine, 500 connections and 1,200 uncached queries/s offered, about 370 scans a second completed, against 235 before. Those are single runs at load averages of 146 and 163, so they show
only that nothing collapses.

## Limits

- That run rejected only 29 queries, and scans still waited up to 730 ms for a thread. Clients avoided servers that looked slow, so one server got all 24 tablets in turn. An avoided server is idle and releases its
  queue, whose queries the others had admitted earlier. The overshoot is bounded by the queues. Suppressing hedges during admission would end it, but hedges were the only way around one stuck server.
  [That is fixed](server-conditions.md#wrong-guesses), and its main cause was another.
- Reads at a given timestamp and long scans need no admission, so enough of them can still overload a server, or hold the other queries at two a second.
- A statement with several scans waits at one server per table, and is never rejected.
