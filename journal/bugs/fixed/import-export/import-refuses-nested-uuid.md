# Import refused a list of UUIDs

**Found by.** The independent check of clients and connectors.

**How it showed.** A Parquet file with DuckDB's `UUID[]` or `JSON[]` failed with an error of Arrow's `MakeBuilder`.

**Cause.** The column types came from an empty batch, which Arrow cannot build for a nested extension type.

**Fix.** The batch is made from null arrays. A nested UUID becomes its usual text, and nested JSON stays JSON, as with
PostgreSQL's `to_json`.

**Cost.** None.

**Test.** `test_extreme_times_and_nested_extension_types_keep_their_text` in `tests/process/interchange/test_import_values.py`.
