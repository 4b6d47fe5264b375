# A resend applies again after recovered masters have missed a range and its drop

**Found by.** The second reader of [the fix for missed truncations](../producers/resend-applies-again-after-missed-truncation.md).

**Symptom.** The survivor has missed the addition of a range, a producer's write to it, and its drop. The range is added again, and the resend applies.

**Cause.** The records were in the lost part of the catalog, and no tablet is left to adopt.

**Fix.** Every server that has created a tablet has seen the catalog version of its range, and shows it when it registers. When the masters give up such a version, they count the records in every gap between the ranges of each older table as lost.
A survivor that has missed no DDL blocks nobody.

The tablet servers still have the archives of those tablets. Registering them again would be exact, but an archive stores neither its table nor its range.

**Cost.** After a recovery that has lost any DDL, the producers of each new range of an older table get `OUTCOME_UNKNOWN` for 7 days, or until `nyala recover --accept-resends`.
Meanwhile, each of their writes to a range that was ever truncated or has taken over from a dropped one asks the masters first. The fix needs cluster version 6 in the survivor's catalog.

**Test.** `test_a_resend_has_no_effect_after_a_missed_range_and_its_drop` in `tests/process/cluster/test_recovered_catalog.py`.
