# The largest timestamp became infinity

**Found by** the independent check of ingest.

**Symptom.** 294247-01-10 04:00:54.775807 was stored as `infinity`.

**Cause.** Both have one representation.

**Fix.** `parse_datetime` rejects such a finite timestamp or date.

**Cost.** None.

**Test.** `test_finite_time_never_becomes_infinity` in `tests/process/ingest/kafka/test_column_types.py`.
