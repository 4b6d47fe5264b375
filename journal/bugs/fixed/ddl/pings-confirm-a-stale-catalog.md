# Pings let an evicted gateway skip its catalog check

**Found by.** One failure of `test_acknowledged_ddl_is_in_force_on_a_gateway_without_masters`. No release has the bug.

**Symptom.** A gateway that had missed DDL ran `SET ROLE` and `nextval` under its old catalog, and reported a new table as missing.

**Cause.** A statement is confirmed if the last confirmed call is later than the call count at its start. A point read recorded its RPC ID for that.
The two were equal until 6a12b926 stopped counting pings, after which one point read confirmed the following statements too.

**Fix.** Every confirmation records a number from the call count, and the type no longer accepts an RPC ID.

**Test.** `test_pings_between_point_reads_confirm_no_later_statement` in `tests/sql/gateway/test_catalog_fence.py`.
