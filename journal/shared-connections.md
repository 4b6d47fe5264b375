# One set of connections per gateway

**Problem.** Each PostgreSQL backend opened a TLS connection to every tablet server. Connecting and running one aggregate took 9 round trips, and 400 sessions meant 400 connections on each server.

## Options

| Option | Result |
|---|---|
| Pass idle sockets from a pool to backends | Not built: OpenSSL's state cannot move between processes |
| Run the client library in one coordinator process | Not built: one thread would merge every result, and each operation would need a second protocol |
| **Proxy processes that renumber RPC calls** | Routing, retries and merging stay in the backend. A round to 60 servers is one write to a Unix socket |

A stream through the proxy fails exactly when its connection does, so the client library needed no change. Bulk traffic moves to a direct connection, because a server stops reading a connection
while a large request waits for memory, and a row stream would delay every other session's responses.

## Measurements

`bench/interface_rates.py --rows 500000 --seconds 3 point upsert connect`, with 6 servers on an idle 32-core AMD EPYC virtual machine, alternating. The second pair lost the most CPU time to other tenants.

| | Direct | 4 proxies | 8 proxies |
|---|---|---|---|
| Connect and read one row, ms | 17.6, 19.7, 19.0 | 13.0, 13.6, 13.0 | 13.6 |
| Point reads/s, 256 sessions | 61,200, 43,700, 57,000 | 60,700, 54,900, 57,500 | 57,600 |
| Gateway CPU per read, µs | 257, 324, 267 | 245, 252, 246 | 241 |
| Server CPU per read, µs | 79, 97, 81 | 50, 50, 51 | 51 |
| One-row upserts/s | 46,600, 33,400, 38,900 | 44,600, 40,300, 45,100 | 41,000 |

The hop costs a query on an established session [about 0.15 ms](dense-latency.md). [An earlier estimate](short-requests.md) was that its wake-ups would lower the rate, but the batching pays for them.

**100,000 point reads/s is still missed.** I hoped that batching would reach it, and it only relieved the servers. A read still costs the gateway 245 µs and pgbench 70 µs.

With 3,000 tablets on 20 local servers, on a loaded machine, an aggregate cost the gateway about 7 ms of CPU. Half was in the kernel, mostly waking the local servers, and a third in the extension, with no large item. That was left alone.

## Round trips

With every tablet server's messages sent 50 ms late, a round trip of the gateway takes 50 ms and one between servers 100 ms. Four executions each:

| Statement | ms | Round trips of the gateway |
|---|---|---|
| An aggregate | 104, or 154 | 2 |
| With a join to a small table | 206 to 207 | 3 |
| With a scalar subquery | 257 to 261 | 4 |
| Connect, then an aggregate | 224 to 227, of which about 20 are local | 3 |

The further 50 ms is the renewal of [promises](quorum-snapshots.md) that have expired since the last query. A login first had a leader confirm its generation, which gave 279 to 290 ms on 20 servers; it now asks a majority directly.
That round trip cannot be dropped, because a login must not succeed under a catalog that lacks a revocation.

A subquery misses the target of 3 by the probe that shows whether any row reaches it. PostgreSQL does not run an unreached subquery, so running it early could raise an error that PostgreSQL would not.
