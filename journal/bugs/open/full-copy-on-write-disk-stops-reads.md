# A full copy-on-write disk stops a server's reads (open)

**Found by.** A reading of the manual, which admits it for ZFS and for btrfs with snapshots.

**Symptom.** The server counts as hung. Its tablets continue on their other replicas, and cannot be read while most of them are on such disks.

**Cause.** The file system refuses every write, even to allocated blocks. A read at a new timestamp needs a durable clock ceiling, or
a restarted majority could commit below that timestamp. An election needs a durable vote.

**Not fixed.** Without any durable write, no leader can be elected after a restart, and no replica can know that its log is committed.
A running leader could keep its ceiling in the boot record, but a power loss would then change the answer at a timestamp that was read.
A file that is deleted to make room does not help: snapshots keep its blocks, and other programs take them. A reservation for
the data set, or a quota on its neighbors, avoids the state.

**Test.** The simulator's full disks include such file systems, and it checks that nothing is lost and that the cluster resumes with space.
The expected failure `test_full_copy_on_write_disks_serve_reads` makes every `pwrite` of three servers fail. A running sole voter kept serving reads.
