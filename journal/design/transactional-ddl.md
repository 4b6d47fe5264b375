# DDL in transactions

**Problem.** Version 0.2.0 committed a transaction's DDL and then sent its writes. A failed `COMMIT` kept its
`TRUNCATE`, and killing the gateway during a copy-and-swap left 0 of 1,000,000 rows.

The catalog change is now the decision of the tablets' transaction. The rejected options were not built.

## Rows for tablets that do not exist yet

| Option | Result |
|---|---|
| Create the table under a temporary name, and rename it in the decision | Gateways and native clients see it, and `TRUNCATE` would change the table's ID |
| Create the tablets at `CREATE TABLE` | Later statements of the transaction change the schema, savepoints must undo it, and most such tables get no rows |
| **At the commit, the masters apply the changes to a copy and create a nameless table with the final schema** | The gateway buffers all writes until then anyway. The deciding entry has the same changes as before, so replay and backups are unchanged |

Tablets store their table's ID, and a scan refuses tablets with different ones. So the staged tablets of a truncation
carry the ID of the truncated table, and a new table takes the ID of its staged table.

## How long decisions are kept

A tablet may ask at any time, and the storage must be bounded.

| Option | Result |
|---|---|
| Expire decisions by time | A tablet that was down for longer aborts what the others committed |
| Refuse commits whose timestamp is below that of a discarded abort | The tablet that asks knows only its own prepare timestamp, and the commit timestamp can be higher |
| **A commit is a field of its DDL log entry. An abort is needed only until the next entry** | The deciding request names the last entry that its gateway saw before the first prepare, so any later entry refuses it |

The commit timestamp is the greatest prepare timestamp, or the one after the previous entry's. No master's clock enters it.

## What is refused

A write after `ADD COLUMN` on an existing table needs the tablets to have the column before the decision. A hidden column
would use up its ID when the transaction aborts, and IDs must equal PostgreSQL's attribute numbers. Rows for an added range
would need one handle over staged and live tablets with different schema versions. Both fail with 0A000 at the write.

Version 0.2.0 accepted the first only because it committed the DDL by itself. A later review of that difference found no broken promise: the
refusal is documented, comes before any effect, and is the error that the guarantees give to unsupported SQL. It is also safe against the worse
alternative, in which tablets hold rows of a column whose ID a later `ADD COLUMN` reuses with another type.

## Old names with new rows

Rows, truncations and drops take effect at the commit timestamp, because the removed tablets vote. A rename reaches another gateway
some milliseconds later, so a query there could combine the old names with the transaction's rows in other tables.

| Option | Result |
|---|---|
| Refuse renames in a transaction with writes | Every migration tool records its revision in the same transaction |
| Have all gateways lock the relations before the prepare | PostgreSQL's behavior, without 40001. It needs another log entry, and its locks stay while the masters are down. Not built |
| **Scan responses carry the tablet's last commit timestamp with DDL, and the statement waits until its gateway has applied that entry** | If the replay passes, the statement's locks show that its objects are unchanged. If the replay waits for those locks, the statement fails with 40001 |

A query on another gateway can still resolve a name to a table that a swap has dropped. It failed with 42P01, although the name
always existed, and now fails with 40001. A snapshot of all tables failed whenever any of them was dropped, and now skips that one.

Waiting and locks turned out to cover only the names of tables in reads. The rest is in the entries for
[privileges and functions](../bugs/fixed/ddl/new-rows-read-under-old-catalog.md), [blind writes](../bugs/fixed/ddl/blind-write-sees-half-of-ddl-transaction.md) and
[writes during a rebuild](../bugs/fixed/sql-writes/table-rebuild-loses-concurrent-writes.md).
