# The bounds of a range could not be parameters

**Found by.** The independent check of clients and connectors.

**How it showed.** `nyala.add_range_partition('t', %s, %s)` with a string or `None` from psycopg gave 42P18.

**Cause.** The driver sends those without a type, and PostgreSQL infers none for an argument of type `"any"`.

**Fix.** After parse analysis, such a parameter gets the type `text`. Overloads for `text` would be shorter, but a logged
`REVOKE` on the existing functions would not cover them.

**Cost.** One more walk of the query tree for each Parse message.

**Test.** `test_bounds_can_be_parameters_without_a_type` in `tests/sql/ddl/test_pending_ranges.py`.
