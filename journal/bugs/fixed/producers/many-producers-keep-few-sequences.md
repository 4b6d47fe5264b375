# With many producers, a tablet remembered few sequences of each

**Found by.** A review of the manual.

**Symptom.** A resend after as few as 16 later sequences gave `OUTCOME_UNKNOWN`, although 7 days had not passed.

**Cause.** A tablet's producers shared 32,768 fingerprints, because all records were in memory. A separate share for bindings had helped
only below 1,000 producers per tablet.

**Fix.** A flush moves the records to sorted files with an index on disk, and merges files of similar size. A write loads its producer's
summary, and a resend its one fingerprint. Nothing is forgotten within 7 days. A sequence with some rejected rows now keeps each row's
outcome too, so its resend is no longer unknown.

A second row store per tablet was rejected, because it could not be flushed atomically with the rows. An index in memory would have
grown with the files.

**Cost.** Counted, not measured. About 20 bytes of disk per sequence and tablet, for 7 to 14 days and until the next merge. On a tablet with
such files, a producer's first write after each flush, and any other client's first write, reads a few blocks of each file on the executor.
A flush that moves records blocks the tablet's applies for two syncs.

**Test.** `src/tablet/deduplication/retry_record_files_test.cc`, and `tests/process/python/test_many_producers.py`. The simulator moves records at random flushes.
