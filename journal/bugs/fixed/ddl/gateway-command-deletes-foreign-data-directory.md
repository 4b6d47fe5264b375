# `nyala gateway` deleted a directory that was not its own

**Found by.** The independent check of operations.

**How it showed.** `gateway stop --data-directory D`, and `start`, deleted `D/data` with exit status 0, although it held
a master's catalog.

**Cause.** `stop_gateway` called `remove_all` without any check.

**Fix.** Both commands refuse a `data` that lacks `nyala.so` or `PG_VERSION`. The directory is built and removed under
the name `incomplete-gateway-data`, so an interrupted command never leaves a `data` without those files. A marker beside
`data` would not prove anything about the directory itself, and initdb refuses one inside it. `start` also refuses the
data directory of a server.

**Cost.** A `data` that an earlier version left behind in the middle of initdb must be removed by hand.

**Test.** `tests/process/cluster/test_gateway_directory.py`.
