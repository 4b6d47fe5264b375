# Slow master disks ended the write leases

**Found by.** The review of the write leases.

**How it showed.** One of two tablet servers was paused, and the masters needed 2 s to save a file. Every write to the other server timed out. This was never released.

**Cause.** A master answered only after it had saved `witnessed-time`. A grant lasts for 2 s from the start of the call, so it had expired on arrival.

**Fix.** After 250 ms the master answers anyway, and names the bound that it has saved. The server keeps its lease, and acknowledges a write once that bound is within 1 s of it.

**Cost.** None. Without a majority of the tablet servers, a write can still take as long as two saves.

**Test.** `masters_with_slow_disks_grant_leases` in `tests/scenario/client/write_lease_test.cc`, and `test_a_master_with_a_slow_disk_grants_leases` in `tests/process/cluster/test_witnessed_time.py`.
