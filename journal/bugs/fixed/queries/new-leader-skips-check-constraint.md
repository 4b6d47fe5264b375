# A new leader stored rows that violate a CHECK constraint

**Found by.** The independent check of consensus.

**Symptom.** Clients with a handle from before `ADD CHECK` stored violating rows while the servers restarted.

**Cause.** The leader compared the write's version with its applied descriptor on arrival, which during a replay is that of the last flush.

**Fix.** Writes and transactions are checked again when they execute. The bound is a new field of the descriptor, which is zero in the old
format, so old entries replay as they first did. Refusing writes until the replay ends would have missed those that are parked or queued
while the change applies.

**Cost.** Descriptor format 3.

**Test.** The two `a_new_leader_enforces_a_check_constraint` tests in `tests/scenario/client/table_change_test.cc`.
