# Truncated rows return with a missed range

**Found by** the review of [the guard for missed ranges](../fixed/operations/new-range-deletes-missed-range.md).

**Symptom.** Recovered masters have missed the addition of a partition, whose server is down. They list no other range of the table. `TRUNCATE` succeeds, and the rows return with the server.

**Cause.** `may_have_added_rows` infers a truncation from the IDs of the listed ranges.

**Possible fix, not tried.** Apply `check_missed_ranges` to every change of a table without ranges.

**Test.** None yet.
