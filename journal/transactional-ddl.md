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

## Writes after a change of columns

A migration adds a column and fills it in one transaction. That worked in 0.2.0, though not atomically, and the first version of
this design refused it: the tablets must check rows with a column that they do not have before the decision.

| Option | Result |
|---|---|
| The masters add a hidden column first | An abort uses up its ID, and IDs must equal PostgreSQL's attribute numbers |
| Copy the table into staged tablets | Rewrites all rows, and conflicts with every concurrent write |
| The tablet's store gets the column at the prepare, and drops it at an abort | A later column with that ID and another type could meet its pages |
| **The prepare carries an interim schema, which only the dry run uses until the execution** | An abort leaves nothing. The prepare locks the tablet, so no transaction that was checked under the old schema executes after it |

The interim schema was first to keep the old version. But servers share validation between tablets of equal versions, and recheck
the size of unchecked rows only when the version differs. So it takes the next version, which the masters skip.

Still refused with 0A000: rows for an added range, which would need one handle over staged and live tablets, and any use of a table
after a write and a `DROP COLUMN`, because the gateway could not replay its buffered operations.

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

## Restarting a statement

Those failures, and 72000 after a truncation, also hit autocommit statements, whose clients do not retry. Running the plan again
does not help: it names the old table, and its locks keep the gateway from applying the swap.

| Option | Result |
|---|---|
| Feed the client's message to PostgreSQL again | Its receive buffer is private, and the one public pushback buffer precedes TLS |
| A subtransaction per query, and release the locks by hand | The parser's locks precede every hook, and each query would start its executor twice |
| **Abort the transaction below the running portal, as `ROLLBACK` in a procedure does, and plan the text again** | Costs a query that succeeds one copy of its first 256 KiB of results, which are withheld |

`setval` is DDL, and lost races for the log's next position inside PostgreSQL's commit, where nothing can retry. It now commits within its statement.

A statement that has sent more, and `COPY FROM`, whose input is consumed, still fail. One that takes longer than the interval between swaps of its
table starves, and fails with 55P03 after `nyala.commit_timeout`. Only locks on all gateways would prevent both.
A gateway that has missed DDL refused with 40001 too. A restart cannot help there, so that is now 57P03.
