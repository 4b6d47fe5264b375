# An oversized block was merged forever

**Found by** the independent check of storage. Four rows of 3, 30, 3 and 30 MiB made an idle tablet
merge until the disk was full.

**Cause.** A merge cut blocks by the mean row size of each source block. It alternated between two
cuts that both had a block above 32 MiB. Merges precede flushes, and only a flush removes files.

**Fix.** `RowsetBuilder` measures each row of a source above 8 MiB, and starts a block before a row
that would take it past 8 MiB. True sizes alone, as proposed, still put 3 and 30 MiB into one block.

**Cost and limits.** A merge may read the string pages of a large block twice.

**Test.** `one_merge_splits_a_block_of_unequal_rows` in `src/storage/tablet_store_test.cc`.
