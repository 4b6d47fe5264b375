# Distributed queries counted no scanned rows

**Found by** the independent check of the operator's tools.

**Symptom.** During a distributed join of 200,000 rows, `nyala_scanned_rows_total` and the console's rows per second stayed at 0.

**Cause.** Scans, chunks and checksums add their executor's counters to the metrics. A task has another executor.

**Fix.** A task counts the blocks that its tablets' cursors return. The count that it already had for `EXPLAIN` was no option: it omits the rows that the filter rejects.

**Cost.** Four atomic additions per block.

**Test.** `test_a_distributed_query_counts_the_rows_that_it_filters_out` in `tests/process/monitoring/test_metrics.py`.
