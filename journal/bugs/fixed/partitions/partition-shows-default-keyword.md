# The catalogs showed DEFAULT as the default of a partition's columns

**Found by** the review of the fixes for partitions.

**Symptom.** `information_schema.columns.column_default` and `\d` had the text `DEFAULT` for every column of a partition.

**Cause.** That is the stored default, which makes the rewriter use the table's.

**Fix.** The planner replaces `pg_get_expr(adbin, ...)` in the outputs of a query by an expression that looks up the table's default for a partition. A first version called a function
of the schema `nyala`, so `\d` failed after `REVOKE EXECUTE ON ALL FUNCTIONS` there. Copying the defaults to each
partition would need an update after every change of one, and their dependencies would block dropping a serial column.

**Cost.** `atthasdef` is still true, and a condition or a grouped query on `pg_attrdef` still sees the keyword.

**Test.** `test_catalogs_show_the_defaults_of_the_table` in `tests/sql/ddl/test_partitions_as_tables.py`.
