# A self-join crashed the gateway

**Found by.** The independent check of queries.

**How it showed.** Planning `t a JOIN t b USING (id, version)` ended with SIGSEGV, and the gateway closed all sessions.

**Cause.** Self-join elimination turns `a.version = b.version` into a NullTest, and keeps `can_join` and
`hashjoinoperator`. `estimate_batch_size` cast the clause to OpExpr.

**Fix.** It tests the node type. The only other user of those fields, `match_join_key`, already did.

**Cost.** None.

**Test.** `tests/sql/write/test_self_joins.py`.
