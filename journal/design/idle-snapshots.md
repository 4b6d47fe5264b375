# What an idle transaction or cursor may cost

**Problem.** Three reports against 0.2.0. With 2,000 tables, 50 idle `REPEATABLE READ` sessions that had read one table
held 600,000 leases per server. 1,100 cursors took 16 MB each and filled the 1,024 leases of each tablet, so backups
failed. With 900 idle sessions, writes timed out for 100 s after two servers had been paused for 20 s.

Reading the code gave the causes. A transaction leased all tables. A cursor held two leases, the statement's and the
scanner's, and filled its whole read-ahead. A renewal is a log entry per tablet; it was retried every 100 ms, and each
application sorted all leases of its tablet.

## Which tables a transaction leases

| Option | Result |
|---|---|
| All, as before | Any late read works, but every tablet pays for every session. |
| One lease per server, outside the logs | Not built. It removes the log entries, but an idle session still retains the history of all tables, and a restart loses it. |
| Those that it has read, written or locked | Chosen. A first read after the history window raises 72000 and names the remedy. `pg_dump` locks its tables first, so it needs no change. An exported snapshot is a request to keep everything, and leases all tables. |

The snapshot is still confirmed once on all tablets. Otherwise a later read could miss a write that was acknowledged
before the transaction began.

## Renewals and limits

A successful renewal doubles the lease's duration, from 1 to 8 minutes, so a session that stays idle renews every 120 s
instead of every 15 s. The price is that a dead client's lease lasts up to 8 minutes. Retries wait about half of the time
that has passed since the first failure, with jitter. A tablet keeps its leases in ordered indexes, holds 4,096, and
reserves 256 more for `acquire_lease`. The class is a bit of the lease ID, so the log format is unchanged.

One run on a heavily loaded machine, with 101 tables and 900 idle sessions that had read one table of 6 tablets: 5,400
leases per server. After two of three servers had been paused for 20 s, the first write took 0.25 s, and the next 14, one
a second, at most 0.1 s. The changes were not measured separately.

## Read-ahead

A slow start for every scan would cost each large scan several round trips, so it applies only if the executor was asked
for a limited number of rows. The first version grew the window when a batch was handed out. 1,100 cursors over rows of
200 bytes then took 1.29 MB each, because handing out the first batch already requested the second. The window now grows
when the consumer returns for the next batch, and the same test passes its limit of 1 MiB each.

A filter that may overflow on the servers buffered up to 64 MB before its first row. A cursor now buffers 64 KiB, checks
the filter with a `count(*)` at the same snapshot, and then streams.

## Exported snapshots and advisory locks

PostgreSQL's snapshot identifiers are small counters, so two gateways issue the same ones. A side file keyed by that
identifier would let one gateway import the wrong snapshot silently. The identifier therefore carries the gateway's ID
and the timestamp, and any gateway can import it.

Advisory locks in the masters would need session liveness and fencing, and were not built. Refusing them everywhere would
break migration tools on a single gateway. Electing a gateway from those that the masters have seen is unsafe after a
master failover. One gateway is designated in its configuration instead, and the others refuse with 0A000.
