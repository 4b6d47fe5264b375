# A conflict reached an autocommit client as a function's error

**Found by.** The independent check of SQL.

**How it showed.** `IF NOT FOUND THEN RAISE ... USING ERRCODE = '55000'` failed calls whose row matched.

**Cause.** The retry skipped the classes of SQLSTATE that rows cannot cause, but `RAISE` can use any.

**Fix.** An error from `RAISE` counts whatever its class. After a known conflict, so does every error but a system
failure or a cancellation, because dynamic SQL can depend on the false result.

**Cost.** None.

**Test.** `test_an_error_of_a_conflict_is_retried_in_any_class` in `tests/sql/transaction/test_repeated_statements.py`.
