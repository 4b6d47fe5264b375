# Clients with some encodings could not log in

**Found by.** The independent review of the code.

**How it showed.** With `client_encoding=SJIS`, GBK, KOI8R and others, the login failed with 58P01 on a gateway that
root had started.

**Cause.** Staging copied four of PostgreSQL's 24 conversion libraries. The archive lacked seven.

**Fix.** Both take all of them.

**Cost.** None.

**Test.** `tests/sql/gateway/test_encodings.py` runs every row of `pg_conversion`.
