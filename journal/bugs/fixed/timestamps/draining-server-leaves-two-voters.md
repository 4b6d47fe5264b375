# A decommissioning left the timestamp tablet with two voters

**Found by.** Simulator seed 505001019 at 447c5354. This was never released.

**Symptom.** Of five servers, one had failed and two were being decommissioned. One of those was a voter, and kept its replicas of tables for lack of a target.
When its disk hung for 24 s, the masters removed it from the timestamp tablet. Another voter's disk was wiped, which every table survived and that tablet did not.

**Cause.** A server that was being decommissioned stayed a voter only while it was live, and never became one.

**Fix.** While such a server shares a tablet with another, it stays a voter unless a better server exists, and it can replace a failed voter.

**Test.** `a_decommissioned_voter_that_is_down_stays_while_tables_need_it` and `a_decommissioned_server_that_tables_need_replaces_a_failed_voter`
in `tests/scenario/master/timestamp_tablet_test.cc`.
