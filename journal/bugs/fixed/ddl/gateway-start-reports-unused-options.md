# `gateway start` reported options that were not in force

**Found by.** The independent check of the operator's tools.

**How it showed.** On a running gateway, the command ignored `--primary` and `--port`, exited with 0 and printed the new
port.

**Cause.** Any running gateway counted as started.

**Fix.** The command compares its options with the running gateway's configuration files, and fails if they differ.

**Cost.** None.

**Test.** `tests/process/cluster/test_repeated_commands.py`.
