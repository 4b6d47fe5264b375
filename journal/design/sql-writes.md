# Writes through SQL

**Problem.** Tablets offered blind operations and per-row compare-and-set, without locks or atomicity
across rows. ([sql-commits.md](sql-commits.md) has since replaced the retries and the commit below.) SQL users expect exact row counts, `RETURNING`, rollback, no lost update and to read their
own writes. The fast forms must still reach 250,000 rows/s through one gateway.

## One source query, two methods

| Option | Result |
|---|---|
| Table access method callbacks under PostgreSQL's ModifyTable | Rejected on reading the executor: it probes the index and writes one row at a time, so an upsert costs a round trip per row. |
| Two plans per statement, blind and scanning, chosen at run time | Rejected: it doubles planning, and a volatile source would run twice. |
| Rescan the plan at a new snapshot after a conflict (the first design; the read path had already grown an interface for it) | Abandoned before use. A rescanned hash join keeps its hash table, so old values would be written under a new timestamp: a lost update. |
| **A source query yields keys; each row is written blindly, or read again by key and evaluated** | Chosen. A retry touches only the conflicting rows, and matches PostgreSQL's recheck under `READ COMMITTED`. A scanning `UPDATE` reads its rows twice: 1 million rows took 6.0 s, against 0.4 s for a blind `DELETE` of as many. |

Blindness is decided per row. `price = price + $1` looks blind, but with 0.005 and two decimal places
the rounding depends on the sign of the stored value. `SET required = NULL` is an error only if the row
exists. Such rows take the other method, so both give PostgreSQL's answer.

## Transactions

The first plan was to refuse reading a transaction's own writes. That breaks psycopg's default mode and
every ORM flush. Rewriting the query into a `UNION ALL` would have needed cached plans to be invalidated
at each first write. Instead the gateway runs the scan's own plan with the tablet servers' executor over
stored and buffered rows, and the planner knows nothing of it. A point read after a write took 2.2 ms.
`count(*)` of 14 million rows took 650 ms instead of 10 ms, because the rows stream to the gateway.

Three things were wrong at first:

- Two compare-and-sets of one row in a transaction conflict with each other. Now the second carries the
  whole row and replaces the first. Blind operations are not merged, since that would make batches of
  hot keys conflict.
- A conflict found while sending left the transaction partly applied, although it had usually happened
  long before. The commit now tests all rows first, with updates that assign nothing.
- Those same updates made `ON CONFLICT DO UPDATE SET id = excluded.id` report no row. The comparison
  with a heap table found it.

A statement can report what the tablets did only if nothing can roll it back. In the extended protocol
that is unknown until the next message, so the gateway peeks for Sync and otherwise buffers. From the
last acknowledgement to the end of the transaction it ignores cancellation, whose error would claim a
rollback.

## Speed

Gateway CPU per 9-column row, from `bench/interface_rates.py` on a machine with a load average of 30 to 45.
Runs of the same code differed by up to 30%, so small gains are given as shares of a profile.

| Change, each on top of the previous | Before | After |
|---|---|---|
| `VALUES`: keep freed memory instead of returning it to the kernel | 14.3, 17.0, 15.3 µs | 13.1, 13.5, 10.2 µs |
| `VALUES`: evaluate constant cells into one array per column before planning | the above | 7.2, 7.4, 7.4 µs |
| `unnest` of text arrays: the memory change alone | 4.0, 4.3, 4.8 µs | 4.6, 4.3, 3.8 µs (no gain) |
| `COPY`: test the key interval of a batch before looking up its keys | about 10% of samples | 0; not visible in the timings |
| `COPY`: find duplicate keys per batch, with prefetching | 12% of samples | under 4% |
| `COPY`: parse ISO timestamps and doubles directly | 3.2 µs | 1.8 µs |

What remains of `VALUES` is PostgreSQL's parser, and of `COPY` a third is its line and field splitting.
Skipping the duplicate index while keys ascend was written and discarded for prefetching, which helps
any order.

One-row statements are bound by system calls and context switches: the kernel has 46% of the samples,
and no function of the gateway has more than 2.4%. Each makes 9 system calls where 5 would do. A
coordinator process that batches across connections was not tried.
