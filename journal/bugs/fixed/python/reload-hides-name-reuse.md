# A handle writes to a retired table or column if the swap also reloads the table

**Found by** the review of [the fix before the finalization](handle-writes-retired-table-before-finalization.md), with random migrations and a model of the names.

**Symptom.** At cluster version 6, a transaction truncated and filled a table, and gave its name or that of a column to another one. A handle's next write was acknowledged, and went to the retired one.

**Cause.** The masters raised `min_write_version` only in the transaction's final entry. The staged tablets already had that schema version, and so never got it.

**Fix.** At every cluster version, the leader appends the change that raises it to both requests of a transaction with staged tables.

**Cost.** Those entries have a copy of the rules.

**Test.** `test_handle_fails_after_a_swap_with_a_reload` in `tests/sql/ddl/test_outdated_handles.py`.
