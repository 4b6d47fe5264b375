# Queries failed after another gateway had added a range

**Found by.** The independent check of reporting queries.

**Symptom.** Joins, cursors and `REPEATABLE READ` gave 40001 for seconds, with nothing concurrent.

**Cause.** That of [the exported snapshot](exported-snapshot-misses-added-range.md). The scan then refused the tablets that the snapshot
lacked.

**Fix.** The same.

**Test.** `test_snapshot_has_range_of_other_gateway` in `tests/sql/read/test_range_snapshots.py`.
