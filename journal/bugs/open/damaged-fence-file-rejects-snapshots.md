# A server with a damaged `fence` file rejects older snapshots (open)

**Found by.** The simulator, in seed 733001881 at 29ef3862.

**Symptom.** A server restarted with a damaged `fence` file. A scan at a snapshot from before the restart failed there with `SNAPSHOT_NOT_CONFIRMED`,
although the timestamp tablet had never been replaced. Later snapshots work.

**Cause.** Without the file, the server adopts the timestamp tablet again, and rejects the snapshots up to its clock at that time. The client does not ask another replica.

**Fix.** None was tried. The masters' `has_predecessor` does not suffice to omit the bound: it also covers the commits of a server that was lost during the upgrade that created the first timestamp tablet.

**Test.** None.
