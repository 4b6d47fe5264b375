# A blind write saw half of a transaction with DDL

**Found by:** the independent check of DDL, the catalog and access control.

**Symptom:** One transaction multiplied `dollars` by 100 and renamed it to `cents`. `SET dollars = dollars + 1` on another
gateway then succeeded, and left 101 cents.

**Cause:** Only the responses to reads told a gateway of a commit with DDL that it lacked.

**Fix:** A commit names the last such commit that its gateway has applied. A tablet that took part in a later one refuses at
the vote or the execution, so that work which was parked behind the DDL is covered too. The gateway then waits for the DDL,
[checks its statements](new-rows-read-under-old-catalog.md), and sends the commit again.

The new tablets of a truncation have taken part in nothing. The proposal was to create them with the timestamp. It is in the
table's definition instead, which every user of those tablets has fetched.

Native writes had the same gap for rules: after `ADD CHECK ... NOT VALID; DELETE`, one could store a violating row before the
masters had sent the new version. The commit itself now makes the tablet refuse older versions.

**Cost:** Writers of a table that a transaction with DDL has written wait until their gateway has applied it, as readers did.
On the gateway of the DDL, that is until it is in force. If the masters fail just then, they get 40001 after 10 s.

**Test:** `test_blind_write_does_not_pair_old_names_with_new_rows` and
`test_revoked_role_cannot_write_after_the_rows_of_the_revocation` in `tests/sql/gateway/test_lagging_gateway.py`.
