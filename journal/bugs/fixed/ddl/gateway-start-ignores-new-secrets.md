# `gateway start` ignored a new password and new credentials

**Found by.** The independent check of the operator's tools.

**How it showed.** On a running gateway it exited with 0, and only the old password worked.

**Cause.** [The comparison of options](gateway-start-reports-unused-options.md) left out the secrets.

**Fix.** It compares them too.

**Cost.** None.

**Test.** `tests/process/cluster/test_repeated_commands.py`.
