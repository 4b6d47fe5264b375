# A pushed date_bin lacked PostgreSQL's range error

**Found by.** The independent check of queries.

**How it showed.** An origin over 292,000 years from the value gave a result instead of 22008.

**Cause.** The servers use only the origin's phase, and never compute the distance.

**Fix.** For an origin from which the distance can overflow, the translation also subtracts it. An infinite origin is
not pushed.

**Cost.** One subtraction per row for origins before 1970.

**Test.** `tests/sql/read/test_query_structure.py`.
