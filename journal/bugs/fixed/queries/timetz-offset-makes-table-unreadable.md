# A timetz with a large offset made its column unreadable

**Found by:** The independent check of the clients and connectors.

**Symptom:** A value from `AT TIME ZONE interval '16 hours'` was stored, and every read of it failed with 22009.

**Cause:** The type is stored as text, and its input function refuses offsets from 16 hours.

**Fix:** The write fails with 22009. PostgreSQL itself cannot restore a dump of such a value.

**Test:** `test_time_whose_text_cannot_be_read_is_rejected` in `tests/sql/write/test_write_planning.py`.
