# Generated comparisons for the kinds of bug that 0.5.0 had

The query generator varied expressions over fixed tables, and avoided every result that depends on the order of rows. So it missed the bugs of 0.5.0.
`tests/sql/generated` varies the statement's form, its plan, the key's type and the DDL before it. `NYALA_STATEMENT_SEEDS` sets the number of seeds, 4 by default.

| Test | Oracle | Cases that fail on 0.5.0 |
|---|---|---|
| Ties in repeated subqueries | Two copies are equal, as on heap tables | 8 of 8 |
| Ties in functions | One result for each argument | 8 of 8 |
| Generic plans and constant keys | Heap tables | 2 of 20 |
| `char(n)` and domain keys | Heap tables | 6 of 10 |
| Partitions | PostgreSQL's partitions | 4 of 4 |
| Functions that read a table under migration | Heap tables | 3 of 4 |
| Handles and prepared change scans that outlive DDL | A new statement | 4 of 4 |

They found [one new bug](../bugs/fixed/queries/copies-of-with-query-choose-other-ties.md), and then passed with 12 seeds. PostgreSQL is no oracle in two cases:

- A function in `ALTER COLUMN TYPE ... USING` that reads the table gets the old bytes under the new type, and returns garbage. The reference runs an `UPDATE` first.
- PostgreSQL stores a `varchar(n)` in a domain over `char(n)` without padding, and Nyala pads such a key. The test compares the values as text.

## Two suspicions that are not bugs

**A query succeeds where PostgreSQL raises an error for a skipped row.** PostgreSQL defines no order of evaluation, and its own index scan, join order or limit skips such a row too.
The rows that are returned are right. `test_generated_queries_raise_the_errors_of_heap_tables` requires equal errors where every plan evaluates the same rows.

**The row counts of `EXPLAIN` on a partition include other partitions.** With pushdown, the bounds are pushed and they do not. Without it, `Rows Received` is the table's row count for any condition.
PostgreSQL shows every role that number in `pg_class.reltuples`. The bounds are evaluated first, so no count depends on a value of another partition.
