# A server with a damaged `fence` file rejected older snapshots

**Found by.** The simulator, in seeds 733001881 and 920056. This was never released.

**Symptom.** A server restarted with a damaged `fence` file. A scan at a snapshot from before the restart failed there with `SNAPSHOT_NOT_CONFIRMED`,
although the timestamp tablet had never been replaced.

**Cause.** Without the file, the server adopted the timestamp tablet again, and rejected the snapshots up to its clock at that time.

**Fix.** Such a server starts only after a registration. It drops that bound if the masters report a placed timestamp tablet without a predecessor.
A tablet that was placed while a server was lost, as an upgrade allows, now counts as having one, because that server may have later commits.

**Test.** `a_damaged_fence_file_rejects_no_earlier_snapshot` in `tests/scenario/master/timestamp_tablet_test.cc`.
