# A role without privileges stopped a table's writers through its own view

**Found by** the independent check of the core. The reservations of 0.6.0 caused it.

**Symptom.** An analyst replaced its own simple view over a table in a block. All writers of that table waited for as long as the block worked. PostgreSQL delays none.

**Cause.** Every automatically updatable view counted as a way to write its table, and any role that locked it reserved the table.

**Fix.** A view's lock reserves a table only for a role that could exclude its writers with `LOCK TABLE`. For another role, only the commit checks it.
That check is omitted too if the view's owner cannot write the table, so an analyst's block commits beside writers. It stays for a `security_invoker` view, for a partition,
and if the transaction has changed the table's owner or privileges, because other gateways still write under the former ones.

**Cost.** A role with only `INSERT` on a table, or with a `security_invoker` view, gets 40001 if it switches that view beside the table's writers, or reads the table after changing the view. An autocommit statement that is repeated for that ends with 55P03.

**Test.** `test_view_does_not_stop_writers_that_its_role_cannot_lock_out` and the next test in `tests/sql/ddl/test_writer_locks.py`.
