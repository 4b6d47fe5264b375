# Restarted masters forgot the clock of a stopped server

**Found by.** The review of the repairs to the [write leases](alternating-servers-reverse-commits.md).

**How it showed.** One server committed with a clock 20 s ahead while the other was down. All processes were killed, and all but the first started again. The other committed below it.

**Cause.** The masters kept the servers' timestamps only in memory.

**Fix.** While a server with replicas is silent, a master saves a bound on the others' timestamps before it answers them. Saving only an offset from its wall clock would be cheaper,
but would let that clock move cluster time.

**Not covered.** A master answers even if that write fails, so that its full disk stops no writes. Tablet servers save nothing as witnesses, so the masters must have been running.

**Cost.** Up to four small synced files a second on each master while such a server is silent. A lease from the masters then depends on the speed of their disks.

**Test.** `restarted_masters_remember_the_clock_of_stopped_servers` in `tests/scenario/client/write_lease_test.cc`.
