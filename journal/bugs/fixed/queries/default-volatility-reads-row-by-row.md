# A function of default volatility made a bulk write read row by row

**Found by:** The independent check of the fixes to writes. The fix of
`batched-evaluation-reorders-function-calls.md` caused it.

**Symptom:** `UPDATE t ... WHERE add_one(value) > 0` on 200,000 rows took over 100 times as long as in 0.3.0, and timed
out.

**Cause:** The declaration alone disabled batches, although most such functions use no table.

**Fix:** Rows are queued again if their own expressions are immutable and run no query. As soon as a function uses a
Nyala table, the queued rows are evaluated first, under the statement's role and subtransaction. Their error is kept for
the statement, since the function's handler may catch it; the first attempt turned it into 57014. Classifying after
inlining was rejected: it does not help PL/pgSQL.

**Cost:** A statement with a VOLATILE function in its source still reads row by row if it also has a subquery, or if
SET, RETURNING or a CHECK calls a user function or one that is not immutable.

**Test:** The first two of `tests/sql/write/test_write_function_order.py`.
