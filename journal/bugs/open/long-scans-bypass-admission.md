# Long scans and reads at a chosen timestamp bypass admission (open)

**Found by.** A reading of [read-overload.md](../../design/read-overload.md#limits).

**Symptom.** By reading, enough long scans slow each other without a bound while writes continue, because each reverts the writes since its snapshot.
Reads at the timestamp of a recent write can hold other queries at two a second. Neither was reproduced.

**Cause.** Admission delays the choice of a snapshot, and measures only short scans. A read that brings its timestamp never asks for it.

**Narrowed.** [Snapshots older than 2 s](../fixed/transactions/old-snapshots-starve-admission.md) no longer count as overload.
With [permits](../../design/work-permits.md), long scans take neither the threads nor the memory of light reads.

**Fix.** None was built. A queue in front of the executor lets the snapshot age all the same. A second admission for long scans needs their cost before they start,
and would make a short query wait behind them whenever that estimate is wrong.

**Test.** `tests/scenario/client/known_outages_test.cc` shows that reads at a chosen timestamp, and statements with several scans, are never rejected. None shows the effect of long scans: it is a latency that depends on the cost of reverting writes, and the simulator's scans have a fixed cost.
