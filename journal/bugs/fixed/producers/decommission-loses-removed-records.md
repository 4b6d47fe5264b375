# Decommissioning lost the records of removed tablets

**Found by.** The review of the [archives of removed tablets](resend-after-truncate-applies-again.md).

**How it showed.** After a truncation, the servers that had had the tablet were decommissioned. A resend had an unknown outcome.

**Cause.** Archives were never moved or repaired.

**Fix.** When a server is decommissioned, replaced or silent beyond the grace period, the leading master has other servers download its archives, until as many have each as
make a majority of its table's replicas. `nyala server decommission` waits for that. An archive that every source has lost or expired counts as copied, so that it blocks nothing.

**Cost.** A decommissioning takes about 1 s more, plus the download, which is not throttled. Each copy is one catalog entry.

**Test.** Two in `tests/scenario/client/removed_records_test.cc`, and `tests/process/python/test_removed_records.py`.
