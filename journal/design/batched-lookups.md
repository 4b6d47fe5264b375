# No round trip per row

**Problem.** The planner had row counts but no column statistics, so two conditions reduced a table to a few estimated rows,
and a nested loop then sent one request per outer row. A correlated aggregate subquery scanned its table once per row. In
`bench/analyst_queries.py`, `filtered_join` and `correlated_average` both ran past the 15 s timeout.

Times are for 5 million bookings on 3 servers of one 32-core machine with a load average above 100, so they are rough.
"Before" is one run and "after" the median of three or five. The versions ran at the same time, not alternately.

| Query | Mechanism that serves it | Before, ms | After, ms |
|---|---|---|---|
| `anti_join` | 55,555 keys in 3 requests, not the whole table | 853 | 387 |
| | and those keys as a range with a filter | | 182 |
| `reference_lookup` | Statistics and a lookup, not a hash join | 688 | 52 |
| `range_join` | One pruned scan per outer row, not a loop over all rows | 12,221 | 340 |
| `correlated_average` | Grouping by the correlated column | over 15,000 | 233 to 490 |

## Where the batching lives

| Option | Result |
|---|---|
| A join node of our own | Must repeat the semantics of four join types, and helps no subquery. Not built |
| A hash join whose inner scan takes the outer keys | The hash table must be rebuilt whenever the outer side changes, and PostgreSQL would not know that. Not built |
| Rewriting subqueries into joins | Changes which rows are evaluated, and so which errors appear. Not built |
| **A cache in the repeated scan, with hints from the buffered outer rows** | PostgreSQL's own nodes still decide every result. A hint only chooses what is fetched early |

The scan learns at run time which parameters change, so nested loops, `LATERAL` and correlated subqueries share the code. An
error in a shared request is discarded, because it may belong to a key that no row reaches; the executions then send their own.

Without hints the cache follows the ski rental rule: it sends single requests until they have cost as much as reading
everything, and then reads everything. It counts rows, not time, so that plans repeat. A read that exceeds four times the
cost so far is abandoned, which makes a stale row count harmless.

**What lost or went wrong.**

- One list per column of a composite key selects their cross product: 6 rows for 2 keys in a test. A whole primary key is
  now sent as encoded keys.
- A long list on a key column became one key range per value. Sorting and seeking those was most of the profile of `anti_join` and
  `child_join`. Integers that lie within 500 of each other on average are now a range and a filter: `child_join` went from 579 to 232 ms.
- Hints from a scan's own rows made `correlated_average` slower, from 233 to about 450 ms. Each batch of a column that is not a key
  scans the table, and the earlier version had read all groups after ten requests. They stay, because only they help when
  all groups do not fit in memory.
- Lookups by any column let the planner put the large table on the inner side below a `LIMIT`, which lost the pushed limit. That
  table now gets only lookups by its primary key.
- `range_join` still sends one request per hour of its series, and is about 11 times slower than DuckDB.

## Statistics

| Option | Result |
|---|---|
| Sketches per column in the storage files | Always current, but changes the file format and the flush path. Not built |
| A sample while planning | Every new session pays a scan, and planning can fail. Not built |
| **A worker that feeds a sample to PostgreSQL's `ANALYZE`** | Histograms, frequent values, privileges and plan invalidation are PostgreSQL's own |

The servers select the sample by a hash of the primary key, because the first rows of a tablet are its oldest. The worker reads
it before it locks the table, so that an unavailable tablet cannot delay DDL. With statistics the estimate for the outer rows of `anti_join` is
55,343, and 55,555 arrive.
