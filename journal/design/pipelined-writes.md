# Driver batches of one-row statements

`executemany` and JDBC's batches send one Bind and Execute per row. Each statement must report its row count, so each marked its key
(a durable commit) and read it: 2,700 to 4,600 µs per statement on a saturated machine, against 15 to 25 µs per row of one multi-row statement.

| Design | Verdict |
|---|---|
| Read the later Bind messages ahead, and prefetch their keys | PostgreSQL's input buffer is private, only one byte can be peeked, and TLS hides the socket |
| Report a count of 1, and fail the commit if it was wrong | Wrong answers for `UPDATE` and guards, and a duplicate key would name no statement |
| **Defer the statements, and hold their replies** | The protocol owes no reply before Flush or Sync. The group is resolved by the code for one multi-row statement |

With psycopg, 3,000 statements per transaction and three runs, in µs per statement (the machine's load average was 60 to 100):

| Statement | Before | After |
|---|---|---|
| `INSERT` | 2,828 to 3,794 | 14 to 34 |
| Guarded upsert | 2,711 to 3,631 | 16 to 24 |
| `UPDATE` by key | 2,634 to 4,614 | 16 to 22 |
| One multi-row `INSERT`, per row | 18 to 25 | 14 to 23 |

Decisions:

- A failing group is bisected. The statements before the failing one are then really buffered, so a rollback to a savepoint treats them like any others.
- An error of a later Bind is only seen as an ErrorResponse. The group is resolved there, and its own error replaces that one.
- [A Parse ends the group](../bugs/fixed/sql-writes/skipped-parse-replaces-unnamed-statement.md).
- A repeated key ends the group, because the prediction of one statement assumes distinct keys.
- The backend waits at most 1 ms for the next message. A blocking peek would give larger groups, but processes no cancellation, so a stalled client could delay DDL.

Differences from PostgreSQL: statements after a failing one may have drawn sequence values. A simple Query that directly follows a Bind is answered with the group's error, where PostgreSQL would skip it until Sync.

Not deferred: `RETURNING` other than of a plain insert, statements that evaluate stored values in the gateway, `REPEATABLE READ`, transactions with DDL, and batches that alternate between statements.
