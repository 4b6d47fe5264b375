# A transaction that restarts a sequence repeated values of other gateways

**Found by:** the work on [restarted sequences](sequence-restart-repeats-values.md).

**Symptom:** `BEGIN; setval(100); nextval` returned 101. Before its commit, another gateway returned 1 to 150. In PostgreSQL
the second session would get 102 and above, or wait after `ALTER SEQUENCE ... RESTART`.

**Cause:** A restart is transactional, and its lock excluded only the sessions of its own gateway.

**Fix:** Before the restart returns, the masters lock the old counter, and an entry of the DDL log makes the other gateways
discard their blocks. Their `nextval` then waits. The commit requires that the lock has lasted, and makes it permanent. A
rollback releases it, and so does a `nextval` that has waited for 3 s, which also covers a killed owner. The commit then fails
with 40001. A transaction that ends with the client's request is atomic anyway, and takes no lock.

| Option | Result |
|---|---|
| Refuse the commit if the two counters' blocks overlap | Refuses nearly every `TRUNCATE ... RESTART IDENTITY; INSERT` |
| Make `setval` take effect at once, as in PostgreSQL | Leaves `RESTART`, and breaks the documented rollback |
| Discard the blocks, and refuse the commit if the old counter has moved | No restart commits while another gateway inserts |
| Wait until the owner ends | A lost release stops the sequence for good |
| Also lock in a message with several statements | Built first. A blind insert beside such a migration got 40001 instead of a new plan |

**Cost:** One more round to all gateways, and a small log entry, per sequence that an explicit transaction restarts. Other gateways
lose the rest of their blocks even if it rolls back. A transaction that keeps another gateway's `nextval` waiting for 3 s fails with
40001. A waiting statement fails with 40001 if the commit also alters a table that it uses.
Like that of a `TRUNCATE`, the entry counts toward no [quota](../ddl/unprivileged-role-grows-ddl-log.md) and is in no backup.

**Test:** `tests/sql/ddl/test_sequence_restarts.py`.
