# Heavy queries and the portal load stop dashboards at full size (open)

**Found by.** [The main job on 60 machines](../../results/full-size-with-views.md), whose data exceeded their memory.

**Symptoms.** No answer was wrong, and no write failed.

- Beside two distinct counts, a join and a sort, the p99 of 250 dashboard queries a second rose from 1.2 to 17 s, and that of writes from 1.2 to 5.7 s.
- With 1,000 dashboard and 10,000 portal queries a second, 126 a second completed. Others waited for up to 96 s instead of being rejected.

**Cause.** On 12 servers, dashboards [waited for the memory of the heavy queries](../../design/background-transfers.md), and writes probably for full links. The portal's indexes had no row numbers, and its lookups read the disk.

**Fix.** [Overload control in the client](../../design/overload-control.md) rejects the excess lookups in the simulator. The first two causes are fixed. That was measured on 12 servers, and not yet on 60.

**Test.** `permit_test.cc` and `heavy_neighbor_test.cc`.
