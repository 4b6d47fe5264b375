# Pushed expressions misread jsonb and char(n) values that 0.2.0 imported

**Found by.** The independent check of queries.

**How it showed.** After the upgrade, `->>` and `@>` missed compact JSON, and an unpadded char(3) formed its own group.
One invalid value also ended the statistics worker at each start, so later tables got no statistics.

**Cause.** The servers assumed the text that PostgreSQL prints, which 0.2.0's import did not ensure.

**Fix.** `find_json_member` accepts any whitespace and escapes and takes the last duplicate, and results are normalized
with the import's parser, now in `common/data/json_text.cc`. Group keys and LIKE pad a char(n). Samples treat an invalid
value as NULL, and the worker survives an error in one table.

**Cost.** A member search reads the whole object, and `->>` of an object or array parses it. Padding copies each char(n)
value or dictionary entry. A filter on the first of three members of 500,000 rows took 68 ms instead of 27 (medians of
five on a loaded machine).

**Test.** `tests/compatibility/test_stored_text_forms.py`, on 3 KB of data that 0.2.0 wrote, and `json_members_test.cc`.
