# An added column's default exceeded the memory limit

**Found by** the independent stress check. After `ADD COLUMN` with a default of 200 kB, a read of
one row took 1,464 MiB, and an insert 745 MiB, also in the replay.

**Cause.** The page of an added column had a copy of the default for each of its 3,776 rows.

**Fix.** Rows of a page share the bytes of a long string: in the default page, when the page is
compacted, and when it is decoded. A page above 8 MiB is saved with a dictionary, a delta has at
most 4 MiB, and a merge counts defaults when it cuts blocks.

**Cost and limits.** A flush still hashes the default once per row. An expression that builds a new
text from every row of such a block is not covered.

**Test.** `test_added_column_with_long_default` in `tests/sql/write/test_storage_memory.py`.
