# The query history

## Problem

On 60 machines, two `count(DISTINCT)` queries delayed all dashboards by 16 to 38 s, and then timed out. Afterwards nothing showed who had run them: `pg_stat_statements`
cannot be created, a gateway logs no statements, and the servers' slow-request lines named no table. A gateway is to run 3,700 queries/s at about 350 µs each.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where | A Nyala table | It would be in every list of tables, backup, repair and recovery, would need its own visibility rules for native readers, and would be unwritable during the overloads that it is to explain |
| | The masters' catalog | A Raft entry per gateway and second, and megabytes in each snapshot of data that may be lost |
| | Files of each gateway | Lost with the gateway |
| | **Every master, outside Raft** | The sender sums, so a row has one writer and a version, and readers merge any subset of copies. No master needs to catch up |
| Identity | PostgreSQL's query ID | It hashes OIDs, which differ between gateways, needs a parsed statement, and adds a line to `EXPLAIN VERBOSE` |
| | **A hash of the normalized text** | Also covers utility statements and failed analyses. Different spellings are different shapes |
| Server CPU time | All from the servers, by origin | 60 times the rows, and a shared round has many origins |
| | All from responses | A query that times out gets no response, and it is the one to be found |
| | **From responses; from the servers only if the read fails or has no origin** | Native clients and views get rows too |
| Resolution | The masters roll minutes up | Their copies could then no longer be merged |
| | **The sender keeps a minute and an hour** | Twice the bytes per report |
| Retention | By age | A step of a master's clock would delete everything |
| | **By count and size of files** | |

The origin is an optional trailer of a request. `ScanRequest` is the first field of other messages, so the trailer follows the whole message.

## Cost

`perf record -e cpu-clock` on the backend of one pgbench client, twice for 5 s each, on a machine at a load average of 50. The shares are those of the recorder's and the groups' entry points,
with their callees, for a role without a group. The additions to the client library, the scan threads, the servers and the masters were not measured.

| Statement | Backend CPU time | Share | Added |
|---|---|---|---|
| A prepared lookup by key | 124 µs | 2.3%, 2.4% | 3 µs, of which half ends the statement and reads the CPU clock |
| An aggregation of 230 bytes with new literals each time | 497 µs | 1.8%, 2.2% | 10 µs, of which 4 normalize the text |

## The console

Each master samples the leader's status every 2 s, so the charts need no new message and outlast a failover. A response has about 240 points, each the maximum of its samples.

After a split, each successor counted all files of its parent, which stay for the history window. Link counts would be exact only on one server, and a rowset does not record in which split it was inherited.
So a table's size counts half of an inherited rowset that is still current, and none of a replaced one. Balancing keeps the full size, which is what a move copies.

## Wrong guesses

- `ReadJob::Outcome::cpu_time` omitted the last step, which for most scans is the only one.
- One more message per server every 2 s changed the random schedule of every scenario. Two statistical tests of takeovers then failed, so scenarios send these rows only on request. `nyala-simulate` always does.
- A `CommandComplete` does not end every statement: pipelined writes send theirs later.
- Rows of transactions reach `nyala_written_rows_total` through the decision service, so the first counter by table missed all SQL writes.

## What remains

- The CPU time of writes on servers, and that of a gateway's scan threads, is attributed to no statement.
- A statement is counted in the period of its end, however long it ran.
- No column names the expression that kept work in the gateway.
