# Following a PostgreSQL publication

**Problem.** pgoutput sends row changes, but no DDL, no row that DDL has changed, and no TOAST value that an update has kept. The tables must still equal the source's at
some commit, after any crash. [The guide](../../docs/guide/ingest-postgres.md) describes the result, which uses [the shared sink](ingest.md). The servers are unchanged.

## One mechanism for every copy

The stored state has each table's definition. Whenever the source's catalog has more, a session creates a temporary slot, streams exactly to its consistent point, copies
from its snapshot under staging names, and commits the new state. The next session renames what the state lists, and drops other staging objects. The first copy is the
case of an empty state, and only its last step makes the slot permanent, so an abandoned copy retains no log.

| Decision | Rejected | Reason |
|---|---|---|
| A new column gets `attmissingval` as its default, and the rows that differ are copied | Trusting that value, or the column's default | A volatile default has none, `VACUUM FULL` clears it, and the default can have changed since. The price is one scan of the source's table |
| Polling the catalog | An event trigger | It needs a superuser, and objects on the source |
| A reload if a table's file and a column's catalog row have both changed | An error | `USING` looks the same as `SET DEFAULT` with `VACUUM FULL`, and a reload is right for both |
| A killed copy starts again | Resuming with a newer snapshot, and replaying the changes over it | A change of a key with an unchanged value, or an insert without a key, cannot be replayed over newer rows |
| Names contain the generation of their claim | Fixed names | A paused process could drop its successor's table or slot |
| An advisory lock elects the process, and the sink fences the others | The newest process wins | Two supervised processes would restart each other's copy forever |

## The stream

| Decision | Rejected | Reason |
|---|---|---|
| Whole transactions are spooled, and read twice. The first pass finds truncations and moved keys | Converting as messages arrive | Staged rows cannot be read, so a later change of a key would need every value of the transaction in memory |
| An unchanged value comes from the spool or the stored row | Reading it from the source | That has a later version, or none |
| A truncation deletes rows, unless it is alone and large | A native catalog transaction | It would repeat the gateway's staging of tables |
| The slot is confirmed only up to a committed position, also when idle | Confirming keepalives | A slot ahead of the position then always means a gap |
| Text values | Binary ones | Import's parsers and the stored text forms apply as they are |

## Speed

`bench/postgres_ingest.py`, at a raised priority on 32 cores with a load average near 100. The source is on a Unix socket, and updates 100 rows per transaction.
Thousands of rows per second, including the start of the process:

| Table | Runs | Copy | `psql` with `COPY` | Stream | `pg_recvlogical` | Ingest CPU per row, copy and stream |
|---|---|---|---|---|---|---|
| 2 million rows, 10 columns | 2 | 609, 896 | 1,127, 1,098 | 156, 173 | 141, 138 | 1.2 and 2.5 µs |
| 1 million rows, 10 columns | 3 | 596, 633, 476 | | 177, 183, 164 | 137, 139, 134 | 1.5 and 2.4 µs |
| 500,000 rows, 40 columns | 1 | 207 | 263 | 80 | 88 | 5.1 and 7.1 µs |

A lone update is visible after 6 to 8 ms at p50, and 16 to 24 ms at p99. The stream is bound by the source's one decoding process, which takes 4.6 µs for a row of
10 columns, half of that in the kernel. So it cannot reach 500,000 rows per second.

| Attempt | Result |
|---|---|
| The receiver sleeps 200 µs before it polls, to spare the source its wake-ups | 139, 73 and 130, against 177, 183 and 164 in alternate runs. Rejected |
| Binary values, in `pg_logical_slot_peek_binary_changes` alone | 278, 268 and 274, against 247, 243 and 279. Too little for a second set of conversions |

## Wrong guesses

- *The two passes can be two calls.* The reload made only the second, so the other tables silently missed truncations and moved TOAST values. An independent check found that.
- *Every key has a constraint.* `REPLICA IDENTITY USING INDEX` can name a plain index. While that was dropped, the deletion of a duplicate removed the only row in Nyala.
  The index's OID now stands in for the constraint's, so `REINDEX CONCURRENTLY` of such an index reloads its table too.
- *A new enum value is harmless.* It can be added, written and renamed between two polls, which that check showed too. Comparing streamed labels with the catalog would miss a reused
  label, so the rows with that value are copied again.
- *Any committed position may be confirmed.* A new connection decodes again from the slot's restart position. Confirming more than it had decoded let a
  checkpoint remove that log, and the stream failed with "requested WAL segment has already been removed".
- *`pg_publication_tables` is a plain view.* It locks each table, so one open `TRUNCATE` stopped the whole stream. The catalog query now derives the membership itself.
- *An imbalance in the kill test is a lost update.* The source had it too: under `READ COMMITTED`, an update misses a row that another transaction deletes and inserts
  again. The test now locks the account, and checks the source first.

## What remains

- A new TOAST table reveals `SET UNLOGGED` and `SET LOGGED` between two polls. Without one, or with a column added in the same interval, they look like a harmless rewrite. That first lost their writes, so such rewrites now reload the table, unless the publication names it.
- The stream pauses during a copy, and while the new slot waits for transactions that began after the DDL was seen.
- DDL is in the log before it is visible in the catalog, so [a commit waits for that](../bugs/fixed/ingest/transaction-with-rewrite-applies-in-part.md). If the stream can be the source's synchronous standby, it cannot wait, and such DDL is found only by the next poll.
