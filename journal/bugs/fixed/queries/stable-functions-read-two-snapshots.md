# Two STABLE functions in one expression read two snapshots

**Found by.** The independent check of queries.

**How it showed.** `RETURN get_debit() - get_credit()` in a VOLATILE PL/pgSQL function saw half of an atomic update.

**Cause.** PL/pgSQL evaluates a simple expression without an executor, so no statement owned the PostgreSQL snapshot and
each call took its own timestamp.

**Fix.** `borrowed_snapshots.cc` maps such a PostgreSQL snapshot to one timestamp, and registers it so that its address
is not reused. ExecutorFinish now has a scope too. Mapping every snapshot, as first proposed, would have made each
statement of a PL/pgSQL function ask all tables.

Two direct calls of a built-in function such as `table_to_xml` in one simple expression still read separately:
PostgreSQL has no hook for their calls, and their queries look like those of the function itself.

**Cost.** A SQL function that is not inlined and reads under its own snapshot, as a VOLATILE one does, first asks the
leaders of all tables. Only the function hook could tell its volatility, and that hook prevents inlining. A call took
about 0.5 ms instead of 0.17 in 0.3.0 on a loaded machine.

**Test.** `tests/sql/read/test_function_snapshots.py`.
