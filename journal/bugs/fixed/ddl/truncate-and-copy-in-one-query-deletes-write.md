# TRUNCATE and COPY in one query delete a later write

**Found by** the independent check of the fix that makes `TRUNCATE` exclude writers.

**Symptom.** The query `TRUNCATE t; COPY t FROM STDIN` deleted a row that another gateway had committed after the client received the result of `TRUNCATE`.

**Cause.** A message counted as one atomic request, so the removal took no timestamp. But `COPY FROM STDIN` returns to the client within its message.

**Fix.** A message with several statements that contains `COPY` counts as a transaction block.

**Cost.** That of `TRUNCATE` in a block.

**Test.** `test_truncate_and_copy_in_one_query_keeps_a_later_write` in `tests/sql/ddl/test_locks_between_gateways.py`.
