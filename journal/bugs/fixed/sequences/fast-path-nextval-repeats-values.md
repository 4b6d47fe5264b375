# `nextval` by a FunctionCall message repeated values

**Found by:** the independent check of DDL, the catalog and access control.

**Symptom:** `PQfn` returned 1 on each gateway, and so did the next `SELECT nextval`.

**Cause:** The planner replaces the sequence, size and snapshot functions by Nyala's, and this message is not planned.

**Fix:** A replaced function is refused with 0A000 in this message. The manual does not offer the interface, which PostgreSQL
calls obsolete.

**Test:** `tests/sql/gateway/test_function_call_message.py`.
