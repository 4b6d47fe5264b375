# MERGE, updates of a key and writes in WITH

dbt's incremental models failed with 0A000, because they use `MERGE` and assign the key. All three statements build on the compare-and-set writer.

| Decision | Chosen | Rejected, without a measurement |
|---|---|---|
| When a new key must be unique | At the end of the statement | After each row: rows arrive by hash tablet, so `SET id = id - 1` would fail at random |
| What chooses the `WHEN` clause | The source query. A changed input is a conflict | The write node: it cannot run correlated subqueries |
| Planning writes in `WITH` | One planner call, with each source as a materialized query | One call per write: the parts would not share queries or parameters |
| Order of the parts | A write runs the writes that it reads first | Row by row: each part would have to flush the others' batches |

## A scanned row that moves

A move is a deletion and an insertion. The first version (988b6e75) let a concurrent `UPDATE` or `DELETE` that had found the row by a scan
skip it, where PostgreSQL follows it. `test_concurrent_key_updates.py` shows that lost update for blind and evaluated writes.

| Option | Result |
|---|---|
| A scanned row that is absent or replaced is a conflict | Chosen. The retry has the statement's keys reserved. A real deletion now causes a retry too, and a blind write's rows become checked rows |
| Exempt conditions that fix the whole key | Wrong if one transaction moves the row away and back |
| Each tablet records the timestamp of its last move | Not built. It would spare tables without moves the retries, but needs a new field in the log and in tablet files |

A table without a primary key and a range column has no moves, and is exempt.

## Times

Milliseconds, the range of three runs that alternate with PostgreSQL 18. Nyala has three tablet servers on the same 32 cores, and the table has
a million rows of three columns. Row counts and final contents are compared. Builds ran beside it at a load average of 60 to 90, so only the ratios mean anything.

| Statement | Nyala | PostgreSQL |
|---|---|---|
| `MERGE` of one row | 4.7–7.6 | 4.0–4.4 |
| Key update of one row | 4.8–6.2 | 1.4–3.9 |
| `WITH` that moves one row to another table | 7.9–13.7 | 3.2–4.0 |
| `MERGE` that updates 100,000 rows and inserts 100,000 | 990–1,190 | 1,320–1,680 |
| `MERGE` that matches 100,000 rows and writes none | 350–430 | 400–550 |
| Key update of 200,000 rows | 1,340–1,450 | 830–980 |
| `WITH` that moves 200,000 rows | 1,100–1,330 | 700–800 |
| Blind `UPDATE` of 200,000 scanned rows | 180–250, and 108–111 before the fix | 920–1,080 |
| Blind `DELETE` of 200,000 scanned rows | 200–220, and 90–91 before the fix | 70–130 |

The runs before the fix were not alternated with these, and had a lower load. In a profile of the two large moves, a quarter of the gateway's time was
in `KeyIndex`. An insert now avoids the buffer's index unless its statement has added or removed other keys of that table. The noise hid any gain.

## Wrong guesses

- The first version checked the rows that `MERGE` matches and no clause writes. PostgreSQL does not lock them, so that only added reads and conflicts.
- Two concurrent key updates gave a false 23505: one's new key belonged to a row that the other had moved there after the scan.
  A duplicate that is newer than the scan is now a conflict. So an autocommit `MERGE` matches that row at its next attempt.
- The random comparison crashed on a `MERGE` with `SET (a, b) = (SELECT ...)` in several clauses. The first suspect was the `LIMIT 0`
  that keeps such a subquery from running for other clauses. But the reference session had crashed, in PostgreSQL's own `MERGE` on a temporary table.
  The probable cause is that the parser numbers those subqueries from 1 in each clause. The gateway renumbers them.
  It was not tried without the extension.
- A `MERGE` of 3 rows scanned 300,000 rows directly after their load. The planner's row count lags by seconds, and `ANALYZE` does not refresh it.
