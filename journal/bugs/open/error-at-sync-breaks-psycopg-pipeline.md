# An error at Sync breaks psycopg's pipeline

**Found by.** A [recorded history](../../results/histories-with-splits-and-indexes.md), in which a client with a short `statement_timeout` stopped for good.

**How it showed.** A pipeline in autocommit raised "cannot exit pipeline mode while busy" instead of the server's error, and the connection was unusable afterwards.

**Cause.** psycopg 3.3.3 expects one result for a Sync. If the implicit commit fails, libpq returns the error and then the Sync's own result, which psycopg does not read.
A temporary table with a deferred unique constraint shows the same, so the fault is the driver's. But Nyala's commits fail more often, since they check conflicts and wait for the network.
With a timeout of 5 ms on a loaded machine, 50 of 404 pipelines on a Nyala table ended that way, and 1 of 4,724 on a temporary one.

**Workaround.** Commit explicitly, or reconnect. The server's error is the exception's `__context__`.
