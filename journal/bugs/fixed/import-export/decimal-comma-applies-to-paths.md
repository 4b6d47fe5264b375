# The decimal separator of a CSV file applied to its directories

**Found by** comparing how type inference and conversion read a partition's value.

**Symptom.** `rate=1.125/rows.csv` with semicolons was rejected as ambiguous. With `--decimal-separator comma`, which its own numbers may need, it stored 1125.

**Cause.** Only the inference knew that such a field is not the file's text.

**Fix.** The conversion reads it as it does for Parquet and JSON files, with a decimal point.

**Test.** `tests/process/interchange/test_import_partitioned_directories.py`.
