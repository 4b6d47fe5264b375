# One large write on full disks blocked scans and `DROP TABLE`

**Found by.** The independent check of storage.

**Symptom.** Other files filled the disks, and the next write had 10 MiB. Scans hung, and `DROP TABLE` removed nothing.

**Cause.** A server noticed a full disk only when it needed a segment. The entry was in the queue by then, and blocked every later
record of the WAL.

**Fix.** An entry is proposed or appended only into allocated segments, unless 2 GiB are free. Otherwise the segment is created
first, and the sender repeats. Requiring that always would delay each burst that outgrows the segments.

If only the leader has the space, its entry never commits. After 4 s it steps down and does not campaign, so that the full
followers overwrite the entry. The first version also stepped down while WALs were blocked, and an existing test showed that this
ends the reads that still worked.

An entry can still block the WAL if another program takes more than 2 GiB between the check and the allocation, or if a quota
refuses what the file system reports as free.

**Cost.** With less than 2 GiB free, a write that needs a larger segment takes 50 ms longer.

**Test.** The first two tests of `tests/scenario/master/full_disk_test.cc`.

What remains is `known_bug_an_entry_that_no_replica_can_store_blocks_reads` in `tests/scenario/client/known_outages_test.cc`.
