# A prepared statement in a block uses a replaced policy

**Found by** the independent check of the core, in a recorded history.

**Symptom.** In an open `READ COMMITTED` block, a prepared query ignored an acknowledged `REVOKE` of a membership, `NOBYPASSRLS` or a replaced policy function once. It returned a row that was inserted after that DDL.

**Cause.** PostgreSQL takes invalidations only with a new lock, and the block had its locks. No hook runs before it validates a cached plan. PostgreSQL has the same staleness, but the manual promises more.

**Fix.** Before a gateway counts DDL as applied, it sends PostgreSQL's catch-up signal to each backend in a transaction. That takes the invalidations before its next message. Rejecting the stale plan with 40001 would have failed blocks for harmless DDL.

**Cost.** One signal for each open transaction and DDL commit. It was not measured.

**Test.** `test_prepared_statement_in_a_block` in `tests/sql/ddl/test_restricted_access.py`.
