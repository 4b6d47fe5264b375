# One tablet's merge backlog throttles all tables

**Found by.** A reading of [backpressure.md](../../../design/backpressure.md), which accepted it.

**How it showed.** By reading: a backlog of 47 rowsets in one tablet, as a large `DELETE` leaves, held its server and all peers at 1 MB/s.

**Cause.** The greatest backlog was one of the server's pressures, and the throttle delays whole requests in order.

**Fix.** `FlowController::admit_tablet_write` applies the same rates to the tablet alone. It refuses the excess with a retry delay, since a delayed
request would hold up those behind it.

**Cost.** A refused write is sent again. A follower's backlog no longer slows its leader by itself, but only once its applies fall behind.

**Unchanged.** Full buffers, unflushed writes and slow applies still throttle a whole server and its peers. They are shortages of the server, and the
peers' writes would fill it further.

**Test.** `slows_only_the_tablet_with_a_merge_backlog_and_does_not_stop_it` in `src/tserver/flow/flow_controller_test.cc`. It replaces the check that a backlog
raises the server's pressure.
