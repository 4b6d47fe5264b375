# Decommissioning a server in a partition reversed commits

**Found by.** The review of [the fix for decommissioned servers](decommissioned-servers-stop-all-writes.md), which caused it.

**Symptom.** Three of five tablet servers were cut off from the masters. One server was added, and one of the three decommissioned. Both sides then
acknowledged writes, and after a clock step 49 of 49 pairs were reversed. In another schedule, only a silent server remained a witness, which stopped all writes.

**Cause.** The decommissioned server left the masters' former list of witnesses, although it still granted leases on the other side.

**Fix.** It stays in that list until the list is replaced.

**Cost.** [An outage](decommission-beside-silent-witness-stops-writes.md) remains possible.

**Test.** `a_server_that_is_decommissioned_in_a_partition_still_counts_on_its_side` in `tests/scenario/client/write_lease_test.cc`.
