# A grown local cluster created tables with one replica

**Found by.** The independent check of the operator's tools.

**How it showed.** After `cluster start --tservers 1` and then `--tservers 3`, new tables still had one replica.

**Cause.** The masters get the default replication factor on their command line, and kept running.

**Fix.** The command restarts the masters when the default changes.

**Cost.** DDL waits for that restart.

**Test.** `tests/process/cluster/test_repeated_commands.py`.
