# The update of a wide view exceeded the memory limit

**Found by** the independent check of storage.

**Symptom.** Six tables of 400 columns had views of all their sums. After 7,500 rows of each were updated, the server reached 558 of 256 MiB.

**Cause.** Reading changes was limited only by a cost per row, whatever the number of columns.

**Fix.** `RowChanges` has a limit in bytes. `ChangeReader` checks it before it reads a block's versions, before it reads pages, and before it
copies a row. A feed allows the memory for views, and a clustered copy an eighth of the copies' memory; both allow 4 MiB at least.
Beyond that, the view is dropped or the block is removed from the copy, and the scan reads blocks. A view's size now includes its branch.

Charging the cost per cell would have dropped wide views after a few hundred changed rows on servers of any size.

**Cost.** A small server builds a wide view again after a large update.

**Test.** `test_view_of_wide_table_after_update` in `tests/process/cluster/test_read_memory.py`.
