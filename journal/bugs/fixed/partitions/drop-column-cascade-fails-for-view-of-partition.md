# DROP COLUMN ... CASCADE failed for a view of a partition

**Found by** the independent check of the operator's tools.

**Symptom.** The statement gave 2BP01, with the hint to use `CASCADE`.

**Cause.** The partition loses every column from the dropped one on, and gets the later ones again. That never cascaded, so that views of the later columns are not lost.

**Fix.** The objects that use the dropped column itself are dropped first.

**Cost.** A view that uses only a later column still blocks the statement.

**Test.** `test_dropped_column_cascades_to_the_views_of_a_partition` in `tests/sql/ddl/test_partitions_as_tables.py`.
