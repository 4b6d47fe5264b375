# An added column detaches a missed range

**Found by** the review of [the guard for missed ranges](new-range-deletes-missed-range.md).

**Symptom.** Recovered masters have missed the addition of a partition, whose server is down. They list no other range of the table. After `ADD COLUMN`, the table stays empty, and the rows appear in `recovered_N`.

**Cause.** The reported tablets no longer match the table's definition.

**Fix and cost.** Those of [the truncation](truncated-rows-return-with-missed-range.md).

**Test.** `test_a_table_is_changed_only_with_its_missed_partition[added_column]` in `tests/process/cluster/test_recovered_catalog.py`.
