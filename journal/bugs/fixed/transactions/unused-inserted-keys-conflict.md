# Inserts into 17 busy tables gave 40001

**Found by.** The independent check of the repairs to leases and conflicts.

**How it showed.** A block inserted unused keys into 17 tables and ran a query, while other keys came and went in each.

**Cause.** Each rejection renews the checks of one table, and all tables shared a limit of 16 renewals. No release has
it.

**Fix.** The limit is per table.

**Cost.** Such a commit takes one attempt per table.

**Test.** `test_inserts_into_many_forgetting_tables_commit` in `tests/sql/transaction/test_purged_keys.py`.
