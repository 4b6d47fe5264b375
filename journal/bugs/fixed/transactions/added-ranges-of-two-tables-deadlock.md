# Added ranges of two tables wait for each other

**Found by** the independent check of suspected bugs.

**Symptom.** Two clients died in commits on one table's old range and the other's added range. Both tables stayed unavailable.

**Cause.** A range starts once the other tablets have its schema version. That change waits for their prepared transactions, whose recovery needs the unstarted range of the other table.

**Fix.** A tablet of a table with ranges rejects reads of older versions as soon as it has logged the change, and reports that version. That is all that the start of a range needs.
Servers report it from cluster version 6 on, because an older replica would still serve those reads.

The recovery cannot ask the masters whether the tablet has started: without a fence there, a slow coordinator could still commit on it. Nor does it suffice that reads wait for the
prepared transactions, because one can be served between their decision and the change.

**Cost.** A read of such a table waits for a logged change, which waits for the prepared transactions, also at an earlier snapshot.

**Test.** `UnstartedRangeTest` in `tests/scenario/client/added_range_test.cc`.
