# An error at Sync breaks psycopg's pipeline (narrowed)

**Found by.** A [recorded history](../../results/histories-with-splits-and-indexes.md), in which a client with a short `statement_timeout` stopped for good.

**How it showed.** A pipeline in autocommit raised "cannot exit pipeline mode while busy" instead of the server's error, and the connection was unusable afterwards.

**Cause.** psycopg 3.3.3 expects one result for a Sync. If the implicit commit fails, libpq returns the error and then the Sync's own result, which psycopg does not read.
A temporary table with a deferred unique constraint shows the same, so the fault is the driver's. But Nyala's commits fail more often, since they check conflicts and wait for the network.
With a timeout of 5 ms on a loaded machine, 50 of 404 pipelines on a Nyala table ended that way, and 1 of 4,724 on a temporary one.

**Fix.** The gateway holds the last completion back, and an error of the commit replaces it. A trace of libpq showed that the timeouts were no errors of the commit: one that expired
after the last statement's final check for interrupts, such as in its wait for the next message, was raised when PostgreSQL read the Sync. That error now replaces the completion too.
With timeouts of 1 to 12 ms, 38 of 6,450 pipelines of upserts broke before, and none of 5,345 afterwards. The test is `test_a_timeout_after_the_last_execution_belongs_to_that_statement`.

**Open.** If the client has fetched the last result before its Sync, no completion is left to replace. The protocol then allows only an error at Sync.

**Workaround.** Commit explicitly, or reconnect. The server's error is the exception's `__context__`.
