# Import accepted offsets that SQL does not

**Found by:** The independent check of clients and connectors.

**Symptom:** `14:00-18:00` became an instant, `UTC+3` had the opposite sign from SQL's, and the year 0000 became 1 BC.

**Cause:** The parser allowed offsets up to 23 hours, an offset after a zone name, and the year 0.

**Fix:** Each is refused with its cause, and stays text in a created table. So does a possible time range such as
`08:00-12:00` there; an existing `timestamptz` column reads it as PostgreSQL does.

**Cost:** A file with `GMT+01:00` must drop the name.

**Test:** `test_offsets_that_sql_reads_otherwise_are_rejected` in `tests/process/interchange/test_import_ambiguity.py`.
