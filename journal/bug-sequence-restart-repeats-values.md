# A restarted sequence repeated values

**Found by:** the independent check of DDL, the catalog and access control.

**Symptom:** While a transaction delayed the replay of `setval(100)` on one gateway, a second gateway returned 101, and the
first later returned 101 too. And a row with an old ID survived `TRUNCATE ... RESTART IDENTITY`.

**Cause:** A restart begins a second counter, which gateways used as soon as they had applied it. A commit followed the
truncation under the older catalog.

**Fix:** The first block of such a counter is reserved only once the catalog is in force on all gateways. The truncation now
[takes two phases](bug-truncate-lags-behind-its-ddl.md), and a commit to its tablets [needs its
DDL](bug-blind-write-sees-half-of-ddl-transaction.md).

**Cost:** That first `nextval` waits as DDL does. In the original case it waits until the idle transaction on the other
gateway is ended after 3 s, as documented, and so that case must connect again before its second part. The transaction that
restarts a sequence takes values from the new counter before it commits.

**Test:** `test_restarted_sequence_waits_for_the_previous_counter` in `tests/sql/test_lagging_gateway.py`, and
`test_restarted_identity_meets_no_earlier_value` in `tests/sql/test_ddl_isolation.py`.
