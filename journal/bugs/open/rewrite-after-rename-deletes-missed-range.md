# A rename and a rewrite delete a missed range

**Found by** the review of [the guard for missed ranges](../fixed/operations/new-range-deletes-missed-range.md).

**Symptom.** Recovered masters have missed the addition of a partition, whose server is down. One transaction renames the table and changes a column's type. The partition's 100 rows are then in no table.

**Cause.** `check_missed_ranges` looks for the rewritten table under its new name, in the catalog from before the request.

**Possible fix, not tried.** Find the table by its ID.

**Test.** None yet.
