# STABLE calls in the arguments of CALL read different snapshots

**Found by.** The independent check of reported bugs.

**How it showed.** `CALL p(get_balance(1), get_balance(2))`, EXECUTE and PL/pgSQL expressions showed half of a transfer.

**Cause.** That of [stable-functions-read-two-snapshots](stable-functions-read-two-snapshots.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `tests/sql/read/test_function_snapshots.py`.
