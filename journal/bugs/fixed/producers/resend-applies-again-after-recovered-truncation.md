# A resend applied after a recovery had given up a truncated tablet

**Found by.** The independent check of suspected bugs.

**Symptom.** A producer wrote to a tablet, whose three replicas were then destroyed. `TRUNCATE` waited for them until `nyala recover --accept-data-loss`. The resend applied to the new tablet.

**Cause.** Only those replicas had the producer's records, and the masters answered as if it had never written.

**Wrong guess.** It was first argued that no fix exists, because nothing can tell that resend from a first write. That is true, but only excludes a fix that accepts first writes.

**Fix.** The catalog records the range of a tablet that is deleted without a drain, unless it provably never had an entry. For 7 days, every producer's write to that range has an unknown outcome and does not apply.
`nyala recover` says so, and `--accept-resends` ends it, so that the table can be reloaded.

| Option | Why not |
|---|---|
| Producers register with the masters before they write | Their writes would stop with the masters, and the catalog would grow with every producer |
| Heartbeats report the producers | The last ones would be missing |

A review found that a session which had been blocked then asked the masters before every write. Its first lookup after the block now ends that.

**What remains.** A restart from a survivor discards writes with their records, so their resends apply, once. Truncations that recovered masters have missed are [a bug of their own](resend-applies-again-after-missed-truncation.md).

**Cost.** New client IDs are blocked in that range too. Clients of 0.5.0 may be blocked in the whole table. It needs cluster version 6.

**Test.** `tests/process/cluster/test_lost_replicas.py`.
