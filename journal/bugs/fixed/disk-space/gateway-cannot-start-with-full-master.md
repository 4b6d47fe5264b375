# A gateway could not restart while the master's disk was full

**Found by.** The independent check of the core.

**Symptom.** It refused logins for good, so SQL reads stopped while native ones worked.

**Cause.** Its registration is a catalog entry, and only that of a tablet server could use the WAL's reserve.

**Fix.** The entries about gateways may use three quarters of the reserve. The rest stays for elections and tablet servers.

**Cost.** None.

**Test.** `tests/process/cluster/test_full_master_disk.py`.
