# A failed `CREATE TABLE AS` advanced a consumer

**Found by:** the independent check of the native clients, as a lead.

**Symptom:** Its query could acknowledge a batch. If the statement then failed, the batch was lost.

**Cause:** The check for 25001 saw only earlier writes and running plans that write. The plan of such a statement is a `SELECT`.

**Fix:** DDL and `COPY FROM` count as writes for all their nested statements.

**Cost:** None.

**Test:** `test_a_statement_that_writes_cannot_acknowledge`.
