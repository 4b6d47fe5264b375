# With tablet servers of 0.5.0, a native write beside a reload has an unknown outcome

**Found by** the independent check of the operator's tools.

**Symptom.** A gateway runs 0.6.0, and the tablet servers still run 0.5.0. A native upsert beside a block that truncates and loads its table for more than 250 ms fails with an unknown outcome.
With only 0.6.0 it waits and applies, and with only 0.5.0 it is lost.

**Cause.** The gateway reserves the tablets. A server of 0.5.0 lacks `check_table_lock`, so it logs and holds the write. The attempt times out, and the closed tablet
then answers without `kUnappliedWriteMessage`.

**Why it stays.** That answer does not tell whether the attempt applied before the truncation, so the client cannot send it to the new tablets. Without the reservation, the truncation
would delete the acknowledged write, as in 0.5.0. No code was tried. Upgrading the tablet servers before the gateways avoids the error, and the manual recommends that order.

**End.** 0.7.0 runs at no cluster version below 6, and never beside 0.5.0.
