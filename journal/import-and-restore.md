# Import and restore

## Restoring SQL definitions

**Problem.** The masters know a table's columns and partitions. `CHECK` constraints, views, roles and grants exist only
as statements in the DDL log, which gateways replay. A restore without them returns tables that accept bad rows and
that nobody but the superuser can read.

| Option | Result |
|---|---|
| Dump the definitions from a gateway | A backup would need a gateway and a SQL password, and `pg_dump` adds keys last, which Nyala refuses. Not tried. |
| Send each old entry to the new masters, then load the rows | Creates the tablets of every table that was ever dropped. Tables are visible while they fill, and a failure leaves roles and views that cannot be removed natively. Not tried. |
| **Load staging tables; one entry renames them and carries the old log** | Atomic on the masters and in each gateway. The gateway gained one loop. |

The old log drops and alters objects by name, so it is replayed only into a cluster without tables or SQL history, under
`expected_position`. One entry is one request and one PostgreSQL transaction, which bounds the log at 6 MiB and 5,000
creations. A log of 4,900 created and dropped tables restored in 2.5 s, and the gateway applied it about 13 s later.
A gateway that saved a compact form of its catalog would remove the bound.

Attribute numbers must equal column IDs. A table whose last column was dropped would have reused that ID after a
restore, so `CreateTable` gained `max_column_id`.

## A separate executable

An empty program linked with Arrow and Parquet takes 50 ms to start, since it loads about 130 libraries. `nyala --help`
takes 22 ms on the same loaded machine, and scripts call `nyala` in loops. So `nyala` executes `nyala-interchange`.

## How much of Arrow to use

Arrow decodes Parquet and splits CSV into fields. Its higher layers do not give what an import must promise:

- Its CSV reader counts rows, not lines, and knows one spelling per type. Its parser accepts an unclosed quote in the
  last field of a file, which would swallow the remaining rows. The chunker sees the open quote, so it decides.
- Its JSON reader infers doubles, which rounds decimals. A SAX parser supplies the text of each number instead.
- Its safe cast rounds a double to a decimal, and takes an integer for a day count. Such pairs go through text.

Every text value therefore passes through one exact parser. The decimal separator and date order come from the first
block, since a pass over the whole file for them would add a third parse.

## One writer thread

Conversion is parallel, and one thread submits the batches, which keeps file order without further work. That thread
used 0.30 µs per row of 10 columns and 1.25 µs per row of 40, for both passes: ceilings of 3.3 and 0.8 million rows/s.
Measured rates were under half of those, on a machine with twice as many runnable threads as cores. Writers sharded by
key would raise the ceiling for wide rows, and were not built.
