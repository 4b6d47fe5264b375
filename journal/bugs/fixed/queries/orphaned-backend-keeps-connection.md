# A backend outlived its postmaster and kept its connection

**Found by.** CI, in `test_killed_gateway_leaves_no_partial_commit`, which failed once in 63 runs under load. The
independent check of commits forced the race.

**How it showed.** After the postmaster was killed, a busy backend answered 40001 "Retry" on an open connection, so its
client did not fail over.

**Cause.** PostgreSQL notices a dead postmaster only when a backend waits on its latch. The catalog worker had noticed,
and its exit made `begin_statement` refuse with an ERROR.

**Fix.** Every error that the extension raises is FATAL once the postmaster is dead, and 40001 becomes 57P01. Doing that
in `raise_converted_exception` also covers the refusals of a fenced gateway. It reads the postmaster's pipe, because the
signal behind `PostmasterIsAlive` is sent after the pipe has closed.

**Cost.** One system call per error.

**Test.** `tests/sql/gateway/test_backend_exit.py`. The test that failed in CI is unchanged.
