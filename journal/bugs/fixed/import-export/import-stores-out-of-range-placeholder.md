# Import stored a placeholder instead of a time

**Found by.** The independent check of clients and connectors.

**How it showed.** A Parquet time of 24:00, or an infinite date that was nested or went to a text column, became `<value
out of range: N>`. The new test also showed a nested `-infinity` with a time zone as the year -28164.

**Cause.** Arrow's cast to text reports neither case as an error.

**Fix.** Every such cast goes through `format_array`, which gives PostgreSQL's text for these values, and an error for
any other that is out of range.

**Cost.** None.

**Test.** `test_extreme_times_and_nested_extension_types_keep_their_text` in `tests/process/interchange/test_import_values.py`.
