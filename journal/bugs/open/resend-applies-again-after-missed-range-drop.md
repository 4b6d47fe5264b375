# A resend applies again after recovered masters have missed a range and its drop

**Found by.** The second reader of [the fix for missed truncations](../fixed/producers/resend-applies-again-after-missed-truncation.md).

**Symptom.** The survivor has missed the addition of a range, a producer's write to it, and its drop. The range is added again, and the resend applies.

**Cause.** The records were in the lost part of the catalog, and no tablet is left to adopt.

**Options.** None was built. The recovery could block the producers in every gap between the ranges of every table. That would stop them in each new range for 7 days, also if the survivor has missed nothing.
The tablet servers still have the archives of those tablets, and could register them again.

**Test.** `tests/known_bugs/test_resend_after_missed_range_drop.py`.
