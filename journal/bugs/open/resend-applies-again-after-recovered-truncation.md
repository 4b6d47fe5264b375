# A resend applies after a recovery has given up a truncated tablet

**Found by.** The independent check of suspected bugs.

**Symptom.** A producer wrote to a tablet, whose three replicas were then destroyed. `TRUNCATE` waited for them until `nyala recover --accept-data-loss`. The resend applied to the new tablet.

**Cause.** Only those replicas had the producer's records.

**Fix.** **Open.** No code was tried, because the remaining processes cannot tell a resend from a first write. Producers write without the masters, so their state is the same
whether or not this sequence number was sent before the loss.

The result is also that of a history which the command allows: it discards the write with its record, the table is truncated, and the resend applies once.
A restart from a survivor that has missed the write gives the same.

| Option | Why not |
|---|---|
| Every producer's write to those keys is unknown for 7 days | That includes new client IDs, so the table could not be reloaded after the recovery |
| Producers register with the masters before they write | Their writes would stop with the masters, and a registered producer would still get unknown outcomes for new numbers |
| Heartbeats report the producers | The last ones would be missing, and the catalog would grow with every producer |

**Test.** `tests/known_bugs/test_resend_applies_again_after_recovered_truncation.py`.
