# A restarted sequence repeated values

**Found by:** the independent check of DDL, the catalog and access control.

**Symptom:** While a transaction delayed the replay of `setval(100)` on one gateway, a second gateway returned 101, and the
first later returned 101 too. And a row with an old ID survived `TRUNCATE ... RESTART IDENTITY`.

**Cause:** A restart begins a second counter, which gateways used as soon as they had applied it. A commit followed the
truncation under the older catalog.

**Fix:** A gateway's first block of such a counter is reserved only once the catalog is in force on all gateways. The truncation now
[takes two phases](bug-truncate-lags-behind-its-ddl.md), and a commit to its tablets [needs its
DDL](bug-blind-write-sees-half-of-ddl-transaction.md).

**Cost:** That first `nextval` waits as DDL does. In the original case it waits until the idle transaction on the other
gateway is ended after 3 s, as documented, and so that case must connect again before its second part. The transaction that
restarts a sequence [takes values from the new counter](bug-uncommitted-restart-repeats-values.md) before it commits.

**Second review:** The case's two expected results are right, and it passes once it reconnects between its parts. Its one
thread waits for `nextval` while its own idle transaction blocks the restart, and such a connection is closed by a
documented rule. Keeping it would need a `setval` that does not wait for transactions which have used the sequence. That
was rejected, because this lock is also what fails an open `INSERT` with an old ID after `TRUNCATE; setval`. The
replacements are as strict, since they require exact values and errors, and they fail on 0.3.0. They missed
[a restart that takes a value itself](bug-restart-with-nextval-repeats-values.md), and now cover that and `TRUNCATE; setval`.

**Test:** `test_restarted_sequence_waits_for_the_previous_counter` in `tests/sql/test_lagging_gateway.py`, and
`test_restarted_identity_meets_no_earlier_value` in `tests/sql/test_ddl_isolation.py`.
