# A split multiplied the files that a consumer retains

**Found by.** The independent check of the core.

**Symptom.** A table of 9 MiB with a consumer went from 2 tablets to 64. A server that then copied its replicas held 322 MiB, until the consumer advanced.

**Cause.** A merge retires an inherited rowset, which has the rows of the whole origin. The consumer's lease retained it in every successor. Hard links hid that until a copy.

**Fix.** Once a retired, inherited rowset has left the history window, a compaction replaces it by the successor's rows at each leased timestamp. No other
timestamp below the window can become readable again, and the readers of history between timestamps stop at the window. The format is unchanged.

| Alternative | Why not |
|---|---|
| Filter the rows when a replica is copied | A copy sends files, and verifies their checksums |
| Rewrite the rowset with its undo, at the split | Merges write no history, and every split would pay for it |

**Cost.** One more pass over the inherited keys for each lease. A copy that starts within the history window after a split still has the whole origin, until that window ends.

**Test.** `leases_retain_only_the_contained_rows_of_inherited_rowsets` in `src/storage/tablet_store_test.cc`. The model test of the store clones it under leases too.
