# A cursor without SCROLL could not move backward

**Found by.** The independent check of queries.

**How it showed.** FETCH FIRST on `DECLARE c CURSOR FOR SELECT * FROM t` raised 55000.

**Cause.** PostgreSQL allows that only if the plan can run backward, which a NyalaScan cannot.

**Fix.** Such a cursor gets NyalaRewind and Materialize. Retaining every row would let a cursor that streams a large
table fill the gateway's disk, so after 256 MiB the rows are discarded and only forward movement remains. A holdable
cursor has no bound, since its commit rewinds it.

**Cost.** Up to `work_mem` and a temporary file of about 256 MiB per cursor. Moving over 500,000 rows took 66 ms instead
of 33 on a loaded machine. NO SCROLL avoids these costs.

**Test.** `tests/sql/read/test_query_structure.py`.
