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

## Threads of an import

**Problem.** Conversion was parallel, and one thread read the file, encoded the rows and sent them. It used 1.25 µs per
row of 40 columns, which caps an import at 0.8 million rows/s; the target is 1 million.

| Option | Result |
|---|---|
| Encode on the converting threads, and send from one | Needs a client call that takes encoded rows, and leaves the socket copies on one thread. Not tried |
| Give whole blocks to several clients in turn | Loses the order of two rows with one key |
| **Split each block by hash bucket among up to 8 clients** | Keeps that order, and the size of log entries. The extra copy runs on the converting threads |

For 1 million rows of 40 columns on 16 shared cores, with the cluster in memory, one client on its own thread took 1.78 to
2.03 s and six took 1.48 to 1.54 s, for about the same CPU time. The check pass, 0.2 s of that, still precedes the load.

## Threads of an export

One thread scanned and encoded, and the scan stood still while it encoded. CSV batches are now formatted in parallel.
Parquet is encoded on another thread in calls of 16 MiB, since each call waits for its slowest column.

A third of the Parquet time built dictionaries for columns of unique values, which Arrow abandons at 1 MiB per row group.
A limit of 128 KiB alone cut the CPU time from 5.4–6.1 s to 2.7–3.2 s, the peak memory from 810 to 320 MiB, and the file
from 154 to 133 MiB.

All changes together, for 3 million rows of 40 columns, in three alternating runs on an idle 32-core machine:

| Seconds | Version 0.1.0 | Now |
|---|---|---|
| Import Parquet | 5.8 to 7.5 | 2.5 to 2.6 |
| Export Parquet | 6.2 to 7.8 | 2.4 to 3.4 |
| Export CSV | 13.7 to 15.1 | 3.1 to 4.0 |
| Backup | 7.3 to 8.0 | 2.8 to 3.9 |
| Restore | 4.9 to 5.3 | 2.2 to 2.4 |

The servers also changed between these versions. Import now runs at the rate of one C++ client that starts with converted
rows. JSON Lines remains bound by its three parses, four with `--create`; a faster parser would be another dependency.

## The Python package

Calls of 1,000 rows and 40 columns reached 74 to 85% of the C++ rate. My first guess was the conversion, so integers and
doubles are now copied in bulk, text is validated per column, and a table no longer crosses the C stream interface twice.
Against the noise of a shared machine, that showed no gain. A profile then put 19% of the thread in page faults and `brk`:
glibc returned each call's buffers to the kernel, which the C++ program's mimalloc does not. Keeping them cut the faults
from 94 to 1 per call, and gave 87 to 89% on the same machine. Linking mimalloc into the module was not tried, because
strings cross between it, Arrow and libstdc++.

Arrow's safe cast had rounded keys and filter operands too: `price > 1.006` compared with 1.01, and deleting the key 1.006
removed the row 1.01. Those values now take the exact path of an import.
