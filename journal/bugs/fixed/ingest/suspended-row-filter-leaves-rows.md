# Rows outside a row filter remained after their schema was published for a while

**Found by** the independent check of clients and connectors.

**Symptom.** `ALTER PUBLICATION ... ADD TABLES IN SCHEMA` is undone in the same transaction, or while `nyala ingest postgres` is stopped. The rows that were written in between stay in the target although the filter excludes them, even after the source deletes them.

**Cause.** PostgreSQL ignores a table's filter while its schema is published. No catalog read sees that, and the stream applies every row that it receives.

| Sign of such a change | Result |
|---|---|
| A version in the catalog | On PostgreSQL 18, `xmin`, `xmax` and `ctid` of every visible row of `pg_catalog` are the same before and after |
| A message | The stream has only the relation message that each new stream has |
| The count of inserts into `pg_publication_namespace` | It was still 0 just after the commit, and 1 later. So it cannot precede the rows. A crash resets it, and a standby lacks it |
| A received row that fails the filter | A sure sign, and the fix |

**Fix.** For each commit, the source evaluates the filter on the distinct values of the received rows, with the columns' types and collations. An excluded row makes the table stale, and nothing of that commit applies.
The old row of an update counts too: an update into the filter would have been an insert, with its unchanged TOAST values.

**Cost.** One query per commit and filtered table, which was not timed. A session starts only once no filtered table has an exclusive lock, because `pg_get_expr` waits for it.

**What remains.** A filter on a generated column that is not published cannot be checked. Such a table accepts only inserts. A column list cannot be combined with a published schema.

**Test.** `test_suspended_filter_leaves_no_wrong_row` and `test_rows_within_a_filter_cause_no_reload` in `tests/process/ingest/postgres/test_hidden_publication_changes.py`.
