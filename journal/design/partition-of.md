# PARTITION OF

**Problem.** Schemas and retention jobs that were written for PostgreSQL create and drop ranges as tables. Nyala had only functions for that,
because a Nyala table is one relation, and only the masters know its ranges.

Only the last option was built.

| Option | Assessment |
|---|---|
| PostgreSQL's partitioned table, with one Nyala table per partition | Native clients, imports and the pushdown of aggregates would each need to route among tables. A query would cost a scan per partition |
| An empty child table, whose accesses the planner redirects | Inheritance would propagate DDL. But `pg_dump` would copy each row twice, and every path that the redirection misses reads an empty table without an error |
| **An updatable view of one range** | PostgreSQL's rewriter handles every read and write, with the partition's own privileges. `pg_dump` copies the rows once. A statement that is not handled fails, because it requires a table |

`PARTITION OF` adds the range and runs `CREATE VIEW ... WITH (partition_bounds)`. Only the view is in the DDL log, so a bound such as
`current_date` is evaluated once. `pg_dump` writes the same statement.

## What the view alone got wrong

- Nyala rejects writes with a check option. Those of partitions use one key column, so `RowConstraints` evaluates them as it does a `CHECK`.
  General check options would need all columns of an updated row.
- A view has fixed columns, and blocks `DROP COLUMN` and `ALTER TYPE`. Dropping and creating it would lose its privileges. So its
  dependencies are removed for the statement, and its columns [change in place](../bugs/fixed/partitions/stored-merge-writes-other-column-of-partition.md).
- The first plan dropped the range whenever the view was dropped. `DROP DOMAIN ... CASCADE` of one column's type would then have deleted every row,
  and so would `pg_restore --clean` of the view alone. Only `DROP TABLE` deletes rows, and other cascades fail.
- PostgreSQL evaluates a view's condition after those of the statement. So `DELETE FROM late WHERE id = 1 AND day = 9 AND note::int = 5` failed
  with another partition's value in its message, and without pushdown a cheap function saw every row. `security_barrier` would have cost the
  pushdown of aggregates and all writes. Scans and writes by key now evaluate the bounds first.
- `TRUNCATE ONLY` of the table deleted the rows of all partitions. Rejecting it always broke `pg_restore --jobs`, so an empty table ignores it.

## Why it is still a view

"A statement that is not handled fails" was a wrong guess: dumps, row security, locks, defaults and `LIKE` were silently wrong
(`journal/bugs/fixed/partitions`). A child table was considered again, and not built. The logs and dumps of 0.5.0 create, alter and drop partitions as views,
and its gateways must replay every new statement. `pg_dump --table` of the parent would also lose the rows that it has today.
So each rule of the view was replaced instead. [Some differences remain](../bugs/open/partition-is-a-view.md).

## Not built

`ATTACH PARTITION`, with which PostgreSQL's own dumps restore partitions: they load as separate tables, and the `ATTACH` fails.
A transaction cannot write a table after it has added a range to it.
