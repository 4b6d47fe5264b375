# MERGE, key updates and writes in WITH

dbt's incremental models failed with 0A000, because they use `MERGE` and assign the key.

| Decision | Chosen | Rejected, without a measurement |
|---|---|---|
| When a new key must be unique | At the end of the statement | After each row: rows arrive by hash tablet, so `SET id = id - 1` would fail at random |
| What chooses the `WHEN` clause | The source query. A changed input is a conflict | The write node: it cannot run correlated subqueries |
| Planning writes in `WITH` | One planner call, with each source as a materialized query | One call per write: the parts would not share queries or parameters |
| Order of the parts | A write runs the writes that it reads first | Row by row: each part would have to flush the others' batches |

## Wrong guesses

- The random comparison crashed on a `MERGE` with `SET (a, b) = (SELECT ...)` in several clauses. The first suspect was the `LIMIT 0`
  that keeps such a subquery from running for other clauses. But the reference session had crashed, in PostgreSQL's own `MERGE` on a temporary table.
  The probable cause is that the parser numbers those subqueries from 1 in each clause. The gateway renumbers them for Nyala tables.
- A `MERGE` of 3 rows scanned 300,000 rows directly after their load. The planner's row count lags by seconds, and `ANALYZE` does not refresh it.
