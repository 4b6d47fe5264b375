# A rename and a rewrite delete a missed range

**Found by** the review of [the guard for missed ranges](new-range-deletes-missed-range.md).

**Symptom.** Recovered masters have missed the addition of a partition, whose server is down. One transaction renames the table and changes a column's type. The partition's 100 rows are then in no table.

**Cause.** `check_missed_ranges` looks for the rewritten table under its new name, in the catalog from before the request.

**Fix.** A rewrite is checked by the table that its request has dropped last, as the catalog applies it. A rename is [rejected too](truncated-rows-return-with-missed-range.md).

**Test.** `test_a_table_is_changed_only_with_its_missed_partition[renamed_rewrite]` in `tests/process/cluster/test_recovered_catalog.py`.
