# An open cursor made every autocommit write warn

**Found by.** The independent check of SQL.

**How it showed.** With a cursor `WITH HOLD`, each write sent "WARNING: leaked hash_seq_search scan".

**Cause.** PostgreSQL's `ThereAreNoReadyPortals` does not end its scan when it finds a portal.

**Fix.** The gateway finds the portals through their memory contexts.

**Cost.** None.

**Test.** `test_an_open_cursor_causes_no_warning` in `tests/sql/transaction/test_repeated_statements.py`.
