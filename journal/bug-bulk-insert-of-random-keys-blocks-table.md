# A bulk insert of unordered keys blocks its table

**Found by.** The independent check under stress.

**How it showed.** A transaction that inserts 36 million unordered keys ends with `OUTCOME_UNKNOWN`, and its table stays
unreadable.

**Cause.** `execute_chunk` outruns the merges, and key lookups then rebuild evicted indexes. The backlog throttles the
whole server.

**Fix.** **Open**, and not yet attempted.

**Test.** `tests/known_bugs/test_bulk_insert_of_random_keys_blocks_table.py`.
