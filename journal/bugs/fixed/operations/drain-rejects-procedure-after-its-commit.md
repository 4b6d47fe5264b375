# A drain rejected a procedure after its `COMMIT`

**Found by:** the independent check of drivers.

**Symptom:** 57P01 said that the statement had not started, although its first transaction had committed.

**Cause:** Every nested or later statement was checked again, by start times that `COMMIT` and each message reset.

**Fix:** Only the first statement after ReadyForQuery is checked.

**Cost:** A client that sends no Sync can begin transactions until the drain times out.

**Test:** `test_a_drain_does_not_reject_the_rest_of_a_request`.
