# Concurrent revocations were lost

**Found by.** The independent check of the operator's tools.

**How it showed.** Of eight `nyala credentials revoke` commands at once, about half exited with 0 and left their
certificates valid.

**Cause.** Each command read, extended and replaced `revoked.pem` without a lock.

**Fix.** `create`, `issue` and `revoke` lock the directory.

**Cost.** None.

**Test.** `tests/process/cluster/test_credentials.py`.
