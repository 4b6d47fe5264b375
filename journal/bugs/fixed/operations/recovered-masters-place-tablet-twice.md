# Recovered masters placed a tablet again beside its unknown servers

**Found by.** The check of suspected failures, from what [the first fix](recovered-masters-place-tablets-twice.md) had left.

**Symptom.** The survivor had missed three added servers and the placement of a truncation's tablets. Scans lacked the rows that only those servers had, and after their return one of the two groups was deleted.

**Cause.** The placement waited only for the known servers that were not being decommissioned.

**Fix.** It waits until each tablet is reported. No evidence can show that a tablet was never placed, so only the operator ends the wait: `nyala recover --accept-data-loss`
gives the unreported tablets new IDs, and fences the old ones. The status names the table.

**Cost.** A table that was being created or truncated when the survivor stopped needs that command, or `TRUNCATE`, even if it was never placed.

**Test.** `tablets_on_unknown_servers_are_not_placed_again` and `a_recovery_replaces_unreported_tablets` in `tests/scenario/master/unlisted_tablet_test.cc`.
