# The text of a Python value depended on the other rows

**Found by.** The independent check of clients and connectors

**How it showed.** `Decimal("42")` for a text key was stored as `42` alone, and as `42.0` beside `Decimal("42.5")`, so
one key became two. Likewise for `jsonb`, for a large integer beside a float, and for datetimes in several zones.

**Cause.** pyarrow infers one type, scale and zone for a list, and the text came from that array.

**Fix.** For a column that is stored as text, the values are grouped by type, scale, zone and unit, and each group is
formatted by itself. `pd.Timestamp.max` in a Series still means `infinity`, as in DuckDB's files.

**Cost.** One more pass in Python over objects that are not strings, for text columns only.

**Test.** `test_text_of_a_value_is_independent_of_other_rows` in `tests/process/python/test_column_conversion.py`.
An older case there expected `0.00000000` for `Decimal("0")`, which was this bug. It now expects `0`, as PostgreSQL stores.
