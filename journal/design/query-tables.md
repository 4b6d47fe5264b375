# CREATE TABLE AS and materialized views

Every gateway replays the text of DDL, and a restore replays it without the source tables' rows of that time. So no replay may run a query.
Both features use `save_rows` and `load_rows` of the [table rewrite](tables-without-primary-key.md). Only the chosen options were built.

| Statement | Option | Verdict |
|---|---|---|
| `CREATE TABLE AS` | Replay it `WITH NO DATA` | The query can use parameters, prepared statements and temporary tables, which a replay lacks |
| | Log a generated `CREATE TABLE` | Chosen. A rolled-back probe reports errors first, and the query then runs without the DDL lock |
| `CREATE MATERIALIZED VIEW` | Replay it `WITH NO DATA`, and mark the view populated | Chosen, because the catalog must store the query |
| `REFRESH` | Run the query before the DDL lock | The opposite lock order of other DDL, so they could deadlock |
| | Truncate and insert under the DDL lock | Chosen |
| `REFRESH CONCURRENTLY` | The same | A truncation ends earlier snapshots, so readers on other gateways could fail |
| | Write only the difference | Needs a join of both results in the gateway. It would write less if few rows change |
| | Delete and insert all rows in one transaction | Chosen |

The DDL lock was expected to order the refreshes of two gateways, but truncations do not conflict with each other, and an older result replaced
a newer one. So a refresh requires that nobody has written the view since it began. A first version also logged `CONCURRENTLY`, because
its `DELETE` looked like a write of the catalog, and the replay then failed forever.

PostgreSQL requires a unique index for `CONCURRENTLY`, and the planner removes joins on its evidence. A view changes only as a whole, so
a `GROUP BY` query verifies each unique index when it is created, and on the saved rows of each refresh.

PostgreSQL analyzes the query of `CREATE MATERIALIZED VIEW` before the utility hook, and so before the DDL lock. The gateway parses the text
again under that lock, because otherwise a name could mean another object in the replay.

Seconds for a copy of 3 columns, in one run on a busy machine with 3 tablet servers. The heap is a temporary relation of the same gateway,
so it has neither replicas nor a log.

| Statement | 10 rows | 200,000 | 2 million | 2 million, heap |
|---|---|---|---|---|
| `CREATE TABLE AS` | 0.16 | 0.41 | 2.4 | 0.59 |
| `REFRESH` with a unique index | 0.18 | 0.53 | 3.1 | 1.2 |
| `REFRESH CONCURRENTLY` | 0.02 | 1.9 | 24 | 20 |
