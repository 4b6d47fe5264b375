# An added column detaches a missed range

**Found by** the review of [the guard for missed ranges](../fixed/operations/new-range-deletes-missed-range.md).

**Symptom.** Recovered masters have missed the addition of a partition, whose server is down. They list no other range of the table. After `ADD COLUMN`, the table stays empty, and the rows appear in `recovered_N`.

**Cause.** The reported tablets no longer match the table's definition.

**Possible fix, not tried.** That of [the truncation](truncated-rows-return-with-missed-range.md).

**Test.** None yet.
