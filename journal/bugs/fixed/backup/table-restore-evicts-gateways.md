# Restoring many tables evicted every gateway

**Found by:** the second independent check of operations.

**Symptom:** During `nyala restore --tables-only` of 1,200 tables, queries of other tables got 40001, and logins 57P03.

**Cause:** The replay reported its progress after each logged statement, but only once for an entry without SQL. The restore
has all tables in one.

**Fix:** The worker reports before every statement that it runs, at most once a second. So it does between tables when it then compares
their rules with the masters'.

**Cost:** None.

**Test:** `tests/process/interchange/test_restore_slow_gateway.py`.
