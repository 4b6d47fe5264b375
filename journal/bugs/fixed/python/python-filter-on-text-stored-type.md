# Filters compared the raw text of time, char(n) and jsonb

**Found by:** The independent check of clients and connectors.

**Symptom:** `==` missed the row that was written with the same value, and `<` used the order of the text.

**Cause:** Writes store PostgreSQL's output form, but operands were not normalized.

**Fix:** Operands get that form, without the column's rounding. `char(n)` is compared without trailing spaces.
Normalizing alone is not enough: the text of `timetz`, `inet`, `cidr` and `jsonb` has another order than their values,
`jsonb` keeps 1 and 1.0 as different text, and `json` has no equality. Those filters are refused.

**Cost:** The refused filters need SQL.

**Test:** `test_filters_match_sql` in `tests/process/python/test_text_stored_filters.py`.
