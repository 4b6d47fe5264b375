# A table without a key that is restored alone declares its range column NOT NULL (open)

**Found by** a tester, as a lead.

**Symptom.** After `nyala restore` of single tables or with `--tables-only`, the range column has a `NOT NULL` constraint that was not declared. The original table rejects NULL there too, so only the catalog differs.

**Cause.** The range column is part of the hidden key, so the stored schema has it as not nullable. `make_column_definition` derives the SQL column from that schema.

**Not fixed.** The backup would have to record the declaration, which changes a format, and the replay of older entries must keep its result. No code was tried.

**Test.** `tests/known_bugs/test_restored_range_column_is_not_null.py`, a strict expected failure.
