# Recovered masters deleted a range whose addition they had missed

**Found by.** The third independent check of the clients, by reading.

**Symptom.** The survivor had missed `CREATE TABLE ... PARTITION OF`. After the recovery the table served without that partition's rows, and its tablets were deleted.

**Cause.** An unlisted tablet of a table whose listed tablets are open was taken for one that was only staged.

**Fix.** A tablet whose range overlaps none of the table's is kept unless it is closed, and open ones that cover their range add it. A missed rewrite brings such ranges along.

**What remains.** Until its tablets have majorities, the table [used to serve without that range](table-serves-without-missed-range.md). Adding it again [used to delete them](new-range-deletes-missed-range.md). The name of the partition is lost with its statement.

**Cost.** A range whose addition was only staged can appear, without rows.

**Test.** `test_missed_partitions_lose_no_rows` in `tests/process/cluster/test_recovered_catalog.py`.
