# The recovery of a commit asked a participant's former replicas for 3 s

**Found by.** The simulator, in seed 1000000031 at 1987d119.

**How it showed.** A native write with a timeout of 2 s failed with "tablet 23 did not commit in time", without a fault. Tablet 23 had moved 1.8 s earlier, which was unrelated.

**Cause.** The write waited behind a prepare whose coordinator had been abandoned. The participant list has the coordinator's routes, and another participant,
with one replica, had moved since they were fetched. The home's recovery asked the masters for locations only after a step had failed, which takes 3 s. A debugger showed it
retrying that participant at its former server.

**Fix.** While a server has running recoveries, it fetches their participants' voters every 100 ms, in one request, and the running steps use the result.
A recovery that finishes sooner costs no request.

**Test.** `resolves_a_commit_whose_client_listed_former_replicas` in `tests/scenario/client/transaction_test.cc`.
