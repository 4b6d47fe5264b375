# An atomic import that was repeated after a rewrite duplicated rows

**Found by** a review of [the fix for non-atomic imports](import-beside-rewrite-duplicates-rows.md).

**Symptom.** An import into a table without a key committed, but did not learn that. After a rewrite of the table, its repetition said that the rows are not added again, and added them.

**Cause.** Only a non-atomic run recorded the table that it wrote to.

**Fix.** An atomic run records it just before its commit, and reverts that if the commit has certainly failed. So the repetition fails before it writes, and names the remedy. Recording it at the start would reject the repetition of every import that a rewrite has failed.

**Cost.** One more sync of the record. A run that is killed during a commit that then fails also needs the remedy after a rewrite. Before cluster version 6, only the first error's text warns.

**Test.** `test_a_commit_of_unknown_outcome_is_not_repeated_after_a_rewrite` and `test_a_commit_that_a_rewrite_has_failed_can_be_repeated` in `tests/process/interchange/test_import_without_key.py`.
