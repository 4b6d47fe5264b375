# Long scans and reads at a chosen timestamp bypass admission

**Found by.** A reading of [read-overload.md](../../../design/read-overload.md#limits).

**How it showed.** Statements with several scans, heavy reads and reads at a chosen timestamp were never rejected, however many waited.

**Cause.** The servers' admission delayed the choice of a snapshot, and measured only short scans. A read that brought its timestamp never asked for it.

**Fix.** [Overload control in the client](../../../design/overload-control.md) gives every scan and distributed query a permit of a class with its own limit, so long scans delay no short one.

**Test.** `rejects_scans_at_a_given_snapshot_only_if_the_caller_allows_it` and `rejects_the_distributed_queries_past_the_capacity` in `tests/scenario/client/admission_test.cc`.
