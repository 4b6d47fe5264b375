# Reloads on two gateways deadlock

**Found by** the independent check of the core. The fix that makes `TRUNCATE` exclude writers caused it.

**Symptom.** Two blocks each truncated a table and wrote the other's. Both stopped for 30 s, and got 58000.

**Cause.** The marks of each waited for the other's reservation, and both reservations were renewed.

**Fix.** The marks of a transaction with a reservation pass all reservations, since they change no row. At the commit only the younger transaction waits, and it gives 40001 after 3 s.

**Cost.** A transaction with DDL also gets that 40001 without a cycle, if it writes a table that another has locked for longer.

**Test.** `test_reloads_that_write_each_other_do_not_deadlock` in `tests/sql/ddl/test_waiting_writers.py`.
