# COPY into a table with a dropped column crashed the gateway

**Found by.** The independent check of clients and connectors.

**How it showed.** SIGSEGV in a session that had done other work, which ended all sessions.

**Cause.** The code that replaces identity defaults read every element of PostgreSQL's array of defaults. That of a
dropped column is uninitialized.

**Fix.** It skips dropped columns. The other loops over attributes already did, or read initialized arrays.

**Cost.** None.

**Test.** `tests/sql/ddl/test_dropped_columns.py`.
