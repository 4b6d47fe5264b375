# Type changes, NOT NULL, validated checks and backfills

Migration tools widen columns, set `NOT NULL`, add checks, and add, fill and drop columns, all in one transaction block. Each gave 0A000.
Only the chosen options were built. They extend the [table rewrite](tables-without-primary-key.md#the-rewrite).

| Problem | Option | Verdict |
|---|---|---|
| Converting rows | Feed PostgreSQL's own rewrite through the access method | It would take identity values from the gateway's local sequence, and could push no check down |
| | Evaluate the conversion while loading the saved rows | Chosen. Errors of the definition precede those of rows, as in PostgreSQL |
| `SET NOT NULL`, a longer `varchar` | Change the tablets' schema in place | Needs a new kind of change in masters and tablets, and for `NOT NULL` a history that has NULLs. It is the remedy for the gaps below |
| | Rewrite | Chosen. Nothing is copied if the stored type and values stay |
| `CHECK` | Query for one violating row | Chosen. It is pushed down. The commit fails after a later write, and tablets reject older schema versions from then on |
| A write after `ADD COLUMN` | Rewrite at the commit | Until then, writes need dry runs on tablets that lack the column |
| | Rewrite at every `ADD COLUMN` in a block | Makes the most common migration copy the table |
| | Rewrite before the first write is planned | Chosen. A logged `SET WITHOUT OIDS`, which changes nothing, gives the replay its statement |
| A replay must know whether the table was replaced | Derive it from the statement | Impossible once buffered writes decide it. The log has a flag |
| A block under continuous writes | Fail with 40001, as before | It could never commit |
| | Reserve the table until the block ends | An idle client would stop all writers |
| | Renew the reservation until the backend has been idle for 3 s | Chosen. The reservation only avoids conflicts, so sampling the backend's state suffices |

A replay must not call a user's function, which could fail on one gateway. It replaces `USING` with NULL and skips the validation of a new check.
PostgreSQL offers no such switch for `VALIDATE CONSTRAINT` or for a check that a type change rebuilds, so those accept only built-in functions.

It was assumed that the reservation alone would let `UPDATE`, then `SET NOT NULL`, commit under writes. But the `UPDATE` counted as a copy of a
dropped table, and the rewrite's scan recorded the transaction's earliest read instead of its own. A rewrite keeps the rows, so neither applies now.
Row marks also ended the reservation, because they were committed by its coordinator. Those of other tables now use a second one, and the scans of DDL send none.
A write to the reserved tablets themselves, as after `ADD CHECK`, still ends it.

## Measurements

Milliseconds, as the range of three alternating runs. The table has a `bigint` key, an `int` and a `varchar(20)`, on 3 tablet servers that share 32 cores
at a load of about 60. PostgreSQL's table is a temporary one in the same gateway, so it writes no WAL.

| Statement | 1,000 rows | PostgreSQL | 1 million rows | PostgreSQL |
|---|---|---|---|---|
| `ADD CHECK` | 33 to 99 | 1 to 2 | 50 to 129 | 74 to 92 |
| `int` to `bigint` | 101 to 197 | 5 to 8 | 1,885 to 2,988 | 394 to 543 |
| `varchar(20)` to `varchar(40)` | 81 to 175 | 1 to 4 | 1,353 to 1,526 | 3 to 6 |
| `SET NOT NULL` | 89 to 133 | 1 to 5 | 1,099 to 1,273 | 72 to 90 |
| `ADD`, `UPDATE`, `SET NOT NULL` in one transaction | 95 to 167 | 3 to 10 | 5,795 to 8,682 | 2,446 to 2,627 |
