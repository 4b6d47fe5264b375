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

## Values that import changed

**Problem.** An independent check imported ordinary files with `--create`. Keys 1.1 and 1.10 became one row, 0901.21 became
901.21, 00010203 a date in the year 1, and NO `false`. A column of lists such as "3,7" made 1.250 in another column 1250.
The cause was one decision: inference asked whether the lenient parser could read a value, although that parser is meant
for a column whose type the user has already declared.

| Option | Result |
|---|---|
| More exceptions to "the parser accepts it" | 0.2.0 had five, and each new file needed another. Not tried |
| Every created column is text | Changes nothing, and leaves no column to sum. Not tried |
| **A separate, narrow grammar per type; separators and date order per column** | All those files keep their values. `1,234.5` and `(12)` now need `--decimal-separator` or an existing table, and a note says so |

Trailing zeros are the hard case: prices 1.250 and 12.500 are numbers, versions 1.1 and 1.10 are not. A column of one
scale is `numeric` and keeps its zeros, and mixed scales with trailing zeros stay text.

**Quotes.** The section on Arrow above was wrong to trust its CSV parser: it accepts text after a closing quote, so one
stray quote merged three rows into a value. It has no strict mode, and cannot read a quote after a space. A scanner of 90
lines replaced it, together with the code that had recovered line numbers and padding from its output.

**Exported TSV.** 1.234 between tabs was refused as ambiguous. Assuming a decimal point would misread a German
spreadsheet's thousands, so export writes 1.2340 instead.

**Parquet memory.** Block sizes came from encoded sizes, in which a repeated value takes a few bits; the check saw 900 MB
for a file of 72 KB. The longest value of each dictionary page now bounds a read, and small reads are joined. A file of
57 KB that decodes to 2 GB peaked at 139 MiB, with its long column read but not stored.

**A scan that is read twice.** A Python iterator cannot fix this: pyarrow's reader drops the iterator at its end, and then
reports the end forever. A C++ reader behind the C stream interface would turn `nyala.Error` into an Arrow exception.
So `scan` returns its own class, whose first consumer claims it.

## Whole restores

**Problem.** Beyond 5,000 creations or 6 MiB of DDL log, a backup left out roles and views with exit status 0.

| Option | Result |
|---|---|
| Restore the log in several entries | Gateways would serve historical roles and grants on the restored rows in between, and a killed restore could not start over. Not tried |
| **One entry of up to 128 MiB, during which the gateway releases the locks of objects that nobody else can see** | Still atomic. Beyond 100 MiB the backup fails |

The test, which creates and drops 5,100 tables, adds 9 MB of comments, backs up and restores, took 57 s on a loaded machine.
My first design released a child resource owner after each entry. Reading the subtransaction code showed that the locks go
to the transaction's owner instead, so the gateway lists its locks.

A table that was restored alone lost its `serial` default, since the sequence existed only in the DDL log. Its rules now
describe the sequences of its defaults. Updating them at each `ALTER SEQUENCE` would add a schema version to every
`setval`, so the restore also skips the values in the column, and does not depend on a current sequence ID.
