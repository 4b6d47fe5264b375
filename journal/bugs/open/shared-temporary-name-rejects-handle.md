# A handle fails after another table has passed through the same temporary name (open)

**Found by** the review of [the fix for later names](../fixed/python/handle-from-before-rename-writes-retired-table.md), which caused it.

**Symptom.** `lorries` is renamed to `tmp` and `trucks`, and then `tours` to `tmp` and `trips`. A handle of `lorries` gets `NOT_FOUND`, although no table has a name that it had.
Its write is not applied, and a handle of `trucks` works.

**Cause.** The loss of a name extends to the table's earlier names. That includes a name that the table had only inside a transaction, and one that the other table has given up again.

**Why it stays.** It was found too late for a change to the histories of names, where a mistake sends writes to a retired table. No code was tried.

**Test.** `tests/known_bugs/test_shared_temporary_name.py`.
