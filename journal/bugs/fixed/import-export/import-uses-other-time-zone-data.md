# Import and SQL had different time zone data

**Found by:** The independent review of the code.

**Symptom:** 12:00 in Vancouver in 2027 was read back as 13:00.

**Cause:** Abseil read the machine's zone files, and the gateway the installation's.

**Fix:** The command sets `TZDIR` to the installation's.

**Cost:** None.

**Test:** `test_time_zones_are_those_of_sql` in `tests/process/interchange/test_import_ambiguity.py`.
