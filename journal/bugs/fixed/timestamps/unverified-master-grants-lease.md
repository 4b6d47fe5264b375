# A master on an old disk image granted write leases

**Found by.** The review of the fix for [rebuilt masters](rebuilt-masters-forget-witnessed-time.md).

**How it showed.** One master rebooted on an old image, a second had missed the last write, and the third was down. A tablet server committed 52 s below that write.

**Cause.** A master answered from its `witnessed-time` before its disk was checked.

**Fix.** Without the boot record's proof, it abstains about the servers that it has not heard until its disk is accepted. When it has joined, it also fetches the others' bounds once.

**Cost.** Rebooted masters that wait for a tablet server count as down for the leases of the others. A rebooted master is ready up to 2 s later while another one is silent.

**Test.** `a_rebuilt_master_grants_no_lease_with_one_that_missed_a_clock` in `tests/scenario/client/write_lease_test.cc`, with an old image.
