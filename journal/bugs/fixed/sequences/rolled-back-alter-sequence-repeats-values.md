# A rolled-back `ALTER SEQUENCE` made values repeat

**Found by:** the independent review of the fixes to DDL.

**Symptom:** After `BEGIN; ALTER SEQUENCE ... INCREMENT -1; nextval; ROLLBACK`, new rows got used values. So they did after `MAXVALUE 100 CYCLE`.

**Cause:** Without `RESTART` the sequence keeps its counter, which the reservation moved under the uncommitted options.

**Fix:** Until the commit, a reservation against the committed direction fails with 0A000. A private copy of the counter was rejected,
because other gateways go on reserving from the original.

**Cost:** Such a transaction must add `RESTART`, or commit before `nextval`.

**Test:** `test_rolled_back_options_repeat_no_value` in `tests/sql/ddl/test_setval.py`.
