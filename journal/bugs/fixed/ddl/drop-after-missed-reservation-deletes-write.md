# A drop whose reservation timed out deleted a write that another schema would have got

**Found by** a tester, by reading [the same fix for full servers](unchecked-drop-deletes-write-for-other-schema.md).

**Symptom.** A block dropped a table while its server was down. The server returned and acknowledged a write to that name, and the commit deleted the row.
PostgreSQL makes the write wait, and then stores it in the table of that name in the next schema of its `search_path`.

**Cause.** The commit looked at other schemas only if the tablets had answered the reservation.

**Fix.** At first, it did whenever the reservation was sent. A block then could not drop an unavailable table whose name another schema had, and [two related cases](unreserved-drop-deletes-write.md) remained.
Now SQL writers wait for [a lock on the other gateways](../../../design/remote-locks.md). A native write has no `search_path`, so it counts as one before the drop.

**Test.** `tests/sql/ddl/test_drop_during_outage.py`.
