# An error that only Nyala raises undoes a backward `setval` (open)

**Found by:** the author of [the fix for forward moves](../fixed/sequences/failed-statement-undoes-setval.md).

**Symptom:** After `BEGIN; SELECT setval('s', 1); <0A000 or 40001>; ROLLBACK`, `nextval` continues from the former counter. PostgreSQL keeps every `setval`.

**Cause:** It is deliberate. PostgreSQL would not have raised the error, and would have committed the `DELETE` or `TRUNCATE` that usually precedes such a `setval`.

**Not fixed:** Keeping the move after 0A000 was [built once](../fixed/sequences/rollback-undoes-setval.md): the deleted rows came back, and their values were repeated. A gap is the lesser harm.

**Test:** No expected failure can exist, because `test_an_unsupported_statement_does_not_move_the_sequence_backward` in `tests/sql/ddl/test_rolled_back_setval.py` requires this behavior.
