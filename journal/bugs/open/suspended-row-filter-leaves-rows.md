# Rows outside a row filter remain after their schema was published for a while

**Found by** the independent check of clients and connectors.

**Symptom.** `ALTER PUBLICATION ... ADD TABLES IN SCHEMA` is undone in the same transaction, or while `nyala ingest postgres` is stopped. The rows that were written in between stay in the target although the filter excludes them, even after the source deletes them.

**Cause.** PostgreSQL ignores a table's filter while its schema is published. No catalog read sees that, and the stream applies every row that it receives.

| Sign of such a change | Result |
|---|---|
| A version in the catalog | On PostgreSQL 18, `xmin`, `xmax` and `ctid` of every visible row of `pg_catalog` are the same before and after |
| A message | The stream has only the relation message that each new stream has |
| The count of inserts into `pg_publication_namespace` | It was still 0 just after the commit, and 1 later. So it cannot precede the rows. A crash resets it, and a standby lacks it |
| A received row that fails the filter | Not implemented. It is a sure sign, but the source must evaluate the filter for each batch, with the columns' types and collations. Any mismatch would reload a filtered table after every commit |

**Workaround.** Drop the target table after such a change, and repeat the command.

**Test.** `tests/known_bugs/test_suspended_row_filter_leaves_rows.py`.
