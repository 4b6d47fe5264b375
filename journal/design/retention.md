# Automatic ranges and retention

**Problem.** Nothing added or dropped ranges, so one row beyond the last range failed its statement unless a script ran in time. A table keyed by an ID alone could not expire rows at all.

## Who does the work

| Option | Assessment |
|---|---|
| The leading master | It needs no gateway. But it would need calendar arithmetic, the options in the catalog's format, and a client for deleting rows |
| Compactions that omit expired rows | Free, but replicas compact at different times, so a scan would need the same filter at its snapshot, and change scans, views and backups would miss the deletions |
| **A worker in every gateway, which runs ordinary DDL and `DELETE`** | Chosen. The options are in `pg_class`, so the DDL log, dumps and checkpoints already carry them. The DDL lock orders the gateways, and no election is needed |

The price is that each gateway scans for expired rows. At one scan an hour each, 60 gateways scan one column a minute.

## Which clock

| Option | Assessment |
|---|---|
| The gateway's | One wrong machine deletes data |
| [Cluster time](cluster-time.md) | It steps to a wall clock at a start without a running peer, and never steps back. So one wrong machine can move it ahead for good |
| The earlier of those two | Both can come from the same machine |
| **The time that a majority of the machines has reported in heartbeats** | Chosen. A server without a report in the last 10 s counts as behind. Servers on one host are one vote. They report only once a gateway has asked |

A deletion also waits for the gateway's own clock. The first ranges of a new table follow only that clock, so that `CREATE TABLE` needs no heartbeat; the worker adds the right ones within seconds.

## Traps

- The other duration options take a month as 30 days, which would have made a retention of a year 360 days. The cutoff uses PostgreSQL's calendar arithmetic.
- PostgreSQL reads `retention = 90` as 90 seconds. A value needs a unit.
- Resetting only `retention_column` would have turned the expiry of rows into one of ranges, by another column. It is rejected.
- A table that is restored beside the live one must not expire the rows for which it was restored.

## What remains

A transaction deletes 200,000 rows and all others with the last one's time. With a `date`, that is a whole day's rows.
