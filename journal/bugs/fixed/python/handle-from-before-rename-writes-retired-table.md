# A handle that has survived a rename writes to the table or column that a later swap retires

**Found by** the independent check of the clients.

**Symptom.** A writer opened `lorries`, which was then renamed to `trucks`. After a later swap of `trucks`, its writes were acknowledged and went to the retired table. The same held for a column.

**Cause.** [The check for reused names](handle-writes-to-retired-table.md) looked up only the names of the handle's own version.

**Fix.** The masters derive the order of the former names of each table and column from the DDL log. A handle fails if another table or column has taken its name, or one that came after it.
An earlier name does not count, nor does any once the table or column has the handle's name again.

Failing every renamed column after any reuse in its table would need no history, but rejects writers that work today.

**Cost.** `GetTableResponse` has a new field, which older clients ignore. Nothing is stored.

**Test.** `test_handle_fails_after_a_later_name_is_reused` in `tests/sql/ddl/test_outdated_handles.py`.
