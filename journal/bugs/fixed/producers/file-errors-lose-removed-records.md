# One file error lost the records of a removed tablet

**Found by.** The simulator, in seed 83009043 at efa2830.

**How it showed.** A range was dropped during file errors, and a producer's resend had an unknown outcome. Full disks had the same effect.

**Cause.** Two replicas had failed for the moment. The third got one I/O error while it wrote its archive, did not try again, and deleted the tablet after 3 s.

**Fix.** The server keeps the records in memory and their files open, and writes the archive four times a second until that succeeds. While no replica has an archive,
the deletion waits for 20 s. On a full disk it waits for 3 s, since it frees the space. The archive is then written from the open files, and resends wait for it.
Waiting without a limit would have turned an unknown outcome into a table that cannot be truncated.

**Not covered.** All of those servers restart after the deletion and before any could write. The outcome is then unknown, and nothing applies twice.

**Cost.** Those 20 s. The record files keep their space until the archive is written.

**Test.** `survive_truncations_with_file_errors` and `survive_a_truncation_on_full_disks` in `tests/scenario/client/removed_records_test.cc`.

What is not covered has an expected failure in `tests/scenario/client/known_outages_test.cc`.
