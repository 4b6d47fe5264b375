# A data directory with a new path waited as after a reboot

**Found by.** The independent check of the [fix for cloned directories](cloned-directory-evicts-running-server.md), which had caused it for
copied directories. Renamed ones also waited in 0.3.0.

**Symptom.** A stopped cluster was copied to another path. Two of its three tablet servers then served nothing.

**Cause.** A boot record with another path was always reset, so that it would neither prove nor refute a clone.

**Fix.** Such a record is kept if its process has ended, which a file lock shows, and the disk reaches its WAL position. The disk
then has all that the process wrote, if the token matches too. The record moves to the new path, so the directory at the old one
has no proof.

**Test.** `tests/process/cluster/test_moved_directories.py` and `src/io/file/boot_record_test.cc`.
