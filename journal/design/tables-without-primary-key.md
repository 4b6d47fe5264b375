# Tables without a primary key, table rewrites and dumps

`pg_dump` creates a table without its key, loads the rows and adds the key last. Version 0.4.0 rejected the first step, so
`pg_restore --clean` dropped every table and created none. It also dropped the functions of the schema `nyala`, and the DDL log
repeated that on every later gateway.

## The hidden key

Tablets need a key, and ascending keys insert about 20 times cheaper than random ones. Only the chosen option was built.

| Option | Verdict |
|---|---|
| A random UUID | Unique, but every insert probes every rowset |
| A sequence | Writes would need the masters, and native clients cannot use sequences |
| A timestamp and a gateway number | A clock that steps back repeats keys, and native clients have no number |
| A random writer ID, then a counter | Ascends within a statement, but one-row statements are random |
| A row number from the clock, then a random writer ID | Chosen |

Each statement or native submission draws a 64-bit writer ID, and counts from 64 times the wall time in microseconds. Two rows
collide only if their writers drew the same ID and their counters overlap, so a wrong clock costs only speed. SQL inserts
therefore skip the check for an existing key. A producer with a client ID derives both values from that ID and its sequence
number: a resend must reach the same tablets with the same bytes. The range column follows the two, because a range is
defined on a key column.

The columns exist only in the cluster's schema, under reserved IDs. As attributes of the PostgreSQL relation they would appear in
`SELECT *`, `pg_attribute` and dumps. `UPDATE` and `DELETE` receive them from the scan as system attributes. Exports and backups
omit them, and a restore generates new ones.

Medians of seven alternating runs with 2 million rows of 5 columns and 3 tablet servers, on 32 cores at a load of about 90.
The other table has an ascending `bigint` key. Single runs differed by a factor of up to three.

| Work | Seconds with a key | Without | CPU seconds with a key | Without |
|---|---|---|---|---|
| `COPY` | 2.00 | 2.18 | 3.75 | 3.42 |
| Python `insert` | 0.68 | 1.02 | 2.19 | 2.65 |
| 1,000 one-row `INSERT`s | 2.64 | 2.74 | 1.13 | 1.10 |
| Scan | 0.171 | 0.176 | 0.63 | 0.43 |
| 10 aggregations | 0.136 | 0.159 | 0.55 | 0.44 |
| `UPDATE` of every tenth row | 0.217 | 0.284 | 0.56 | 0.57 |
| Drop the key, or add it | 1.99 | 2.77 | 3.35 | 5.97 |

A profile of four more Python inserts had the same wall time for both tables, 15% more samples without a key, and no hot spot.

## The rewrite

`rewrite_table` copies the rows to a tuplestore, lets PostgreSQL alter the relation, drops the cluster's table, creates a staged
one and buffers the rows for it. That is the transaction `CREATE`, `INSERT ... SELECT`, `DROP`, `RENAME`, which was already atomic and
already failed on a concurrent write. The relation keeps its OID, and so its views, grants and policies. A replay runs only the
catalog change, because the log entry names the new table.

| Option | Verdict |
|---|---|
| Keep the hidden key, and enforce the declared one separately | Needs a distributed unique index, and lookups by key would scan |
| Copy while writes continue, then apply the difference | Needs a change feed, which tablets do not have |
| Reserve all keys of the old table during the copy | Chosen, at first only for autocommit. [Migrations](table-migrations.md) extended it to transaction blocks |

The costs are the size limit of a transaction, and a new table ID, which ends native handles.

The first version also lost the producers' records, so a resend applied twice. The masters now count the old tablets as removed tablets of the new table,
as after a truncation, and keep each producer's highest sequence. The outcomes belong to the old keys and buckets, so a resend gets an unknown outcome.

It was also assumed that the DDL log's position detects every concurrent change, but a gateway passes a range change while a transaction holds
the DDL lock. So the masters compare the ranges of both tables.

## Dumps

| Problem | Option | Verdict |
|---|---|---|
| Ranges live in the masters | Log each range as DDL | Native clients add ranges too, and the log would grow daily |
| | Compute the option `ranges` when a query reads `pg_class.reloptions` | Chosen. `pg_dump` prints it in `WITH`, which `CREATE TABLE` accepts |
| Internal objects are dumped | An ordinary extension | The dump would have `CREATE EXTENSION` and `DROP EXTENSION` |
| | An extension with an OID below 16384 | Chosen. `pg_dump` takes it for built in, and omits it and its members |

A replay skips the statements with which 0.4.0 dropped or changed internal objects, which repairs a damaged cluster.
pandas creates an index by default, and pgbench sets `fillfactor`. Neither restricts rows, so both are stored without effect.
Unique indexes and enforced foreign keys do restrict rows, and stay errors.
