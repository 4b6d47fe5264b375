# A scan of a range that was being dropped missed a new range

**Found by.** The simulator, in seed 104010220 at 9069ced.

**Symptom.** A range was added while the table's only tablet had no leader that the masters reached, and then that tablet's range was dropped.
A client with the old routes read the dropped tablet, and missed a row that the new range had acknowledged.

**Cause.** A new tablet starts once every older one has the table's new version, so that they refuse outdated routes. A dropped tablet no longer
counted, although it serves reads until its fence.

**Fix.** It counts until then.

**Cost.** In that sequence, the new range takes no writes until the drop has taken effect.

**Test.** `RotatedRangeTest` in `tests/scenario/client/added_range_test.cc`.
