# A sequence repeated values if its restarting transaction had used it

**Found by:** the second review of the fixes to DDL isolation.

**Symptom:** After `setval(100); nextval` in one transaction, a second gateway returned 1101 while a third, which had not
applied the restart, went on to return 2 to 1501.

**Cause:** [The wait for the previous counter](sequence-restart-repeats-values.md) applied only to the first block of
the new counter, which the restarting transaction had taken before its commit.

**Fix:** Each gateway waits before its own first block of a restarted sequence.

**Cost:** One master call per gateway and restarted sequence, also after the gateway's start. That `nextval` fails while
applied DDL [cannot come into force](../ddl/ddl-needs-tablets-without-gateway.md).

**Test:** `test_restarted_sequence_waits_for_the_previous_counter` in `tests/sql/gateway/test_lagging_gateway.py`.
