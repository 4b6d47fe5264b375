# A lease expired while nobody could renew it

**Found by.** A lead from reading, reproduced in simulation.

**Symptom.** After a pause of a leader that caused no election, or after minutes of full disks, a held snapshot was refused.

**Cause.** The first entry afterwards expired the lease. Only elections and steps excluded time from its age.

**Fix.** A leader also appends a no-op after it has missed its ticks for two failure timeouts, and after a full disk has refused a lease.

**Test.** `tests/scenario/client/cluster_time_test.cc`.

**Related leads.** Seed 73037897 refused a leased snapshot on a later build. It passes on 0.3.0 and now, so its cause is unknown. Cluster
time went back 35 s in a test that deleted the ceiling files of two voters of three, rebooted them and set their clocks back. A server now
[asks all running servers](../timestamps/independent-clients-commit-out-of-order.md) for their time before it admits a write. If none of those has it
either, no disk has the time any more. That is a loss of durable state on a majority, which no promise covers, and was not
pursued.
