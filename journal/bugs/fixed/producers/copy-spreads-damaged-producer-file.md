# A copy spread a damaged file of producers' records

**Found by.** The review of the change that [put those records on disk](many-producers-keep-few-sequences.md).

**Symptom.** One bit was flipped on the leader, and both followers were rebuilt in turn. A later write failed all three replicas.

**Cause.** Neither the verification of a copy nor the scrub read these files.

**Fix.** Both read every block of them.

**Test.** `DamagedRecordsTest` in `tests/scenario/client/producer_test.cc`.
