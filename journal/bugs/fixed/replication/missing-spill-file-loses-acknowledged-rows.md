# A server without one of its spill files voted as if intact

**Found by.** The independent check of storage.

**Symptom.** The newest spill file of one voter was deleted. With a lagging voter it elected a leader, and 31 to 36 of 150
acknowledged rows were lost.

**Cause.** Replay compared the log with the replica record's last index only if the replica had no entry at all. The WAL position
was unchanged, so the boot record and the witnesses accepted the disk.

**Fix.** The entries before the last replica record must be exactly those that it describes, unless a later entry overwrites some
of them. Comparing the last index, as proposed, misses one case: an older spill file can hold the entries that the missing one had
overwritten. So the record also stores the sum of the entries' terms. The masters use the same replay, which closes the lead of a
master without a spill file.

**Cost.** Two varints in each replica record.

**Test.** `src/replication/log/wal_records_test.cc`.
