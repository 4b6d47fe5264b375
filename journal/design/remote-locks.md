# PostgreSQL's locks on the other gateways

**Problem.** Only tablets could make another gateway's writers wait, and a tablet does not know through which name a write has come. So a transaction *predicted* whether a writer that PostgreSQL
would have blocked could have ended up elsewhere: through every view over the table, each column of those views, and every schema of a `search_path`. Three wrong answers remained:
[a partial backfill](../bugs/fixed/ddl/partial-backfill-hides-write.md), and [two drops without a reservation](../bugs/fixed/ddl/unreserved-drop-deletes-write.md).

**Design.** After each DDL statement, the transaction lists its own locks in PostgreSQL's lock table. It appends those of updatable views, and of tables that it could not reserve, to the DDL log as a staging entry.
Every other catalog worker takes them as `ShareLock`, which blocks no reader, and holds them until it has replayed the commit. A blocked writer then resolves its name again, in PostgreSQL's own code.

| Event | Handled by |
|---|---|
| A gateway is slow, paused or cut off | The eviction that any entry of the log causes. It serves again only with the lock |
| The timestamp tablet has no majority | The masters acknowledge a lock or a release without logging their positions there, since masters that have lost a lock reject its commit. At first they waited, and `TRUNCATE` in a block then failed after 30 s |
| A gateway starts, or the leading master changes | The log. The masters store a checkpoint's position as before the first lock that exists: a review found that it could otherwise hide one |
| The worker restarts | It crashes the gateway's sessions, and the next worker reads the locks from the log. A plain exit was tried first: PostgreSQL then leaks the session locks, and releasing them would wake the writers |
| A backend crashes | The gateway serves again only once its next worker has registered. [At first it did not wait](../bugs/fixed/ddl/crash-of-backend-drops-remote-locks.md) |
| The replay yields to a deadlock | It runs in a subtransaction, because an abort at the top level releases session locks. Its next attempt waits for the relation's readers, which the watchdog can then end. Without that, PostgreSQL rejected each attempt at once, and the replay never finished |
| A writer holds the relation | The watchdog ends it after 3 s, as it would at the replay. `lock_timeout` ends the wait earlier |
| The owner is idle, dead or deadlocked | Its watchdog stops renewing. After 3 s, a gateway with a waiter appends the release, and the masters reject a commit that names a released lock. No clock decides an answer |

| Option | Result |
|---|---|
| Calls between gateways, as in Citus | Gateways have no connections to each other, and each row above would need its own protocol |
| Locks in the leading master's memory | A failover would lose them silently, unless the commit asked every gateway again |
| A remote lock for every table that DDL has locked | Not built. `ADD COLUMN` in a block would stop SQL writers, which it does not today, and `TRUNCATE` would end open writers |
| A remote lock beside a reservation | A writer that waits for the reservation keeps its locks, so the usual backfill and switch would deadlock with it. The view then counts as a lock of its table instead, as before cluster version 7 |
| Never release the lock of a living owner | That is PostgreSQL's behavior, but the manual promises that an idle block delays other gateways for 3 s |

**`LOCK TABLE`** needs no remote lock. It reserves its tables, and records a change without effect, so the commit checks them and conflicts with all other DDL. That serializes unrelated
holders, and `SHARE` holders too. Compatible modes would need shared reservations and concurrent DDL transactions on one gateway.

**Wrong guess.** The estimate was 900 deleted lines for 500 new ones. The searches through views, columns and schemas, the provisional reservations and the detection of backfills are gone.
But the reservations, the DDL queue and the priorities serve native writers and concurrent DDL, and an unfinalized cluster still needs to know the table behind a view.

**Cost.** Such a statement in a block appends one entry and waits for the gateways, and a rollback appends another. A statement that commits by itself appends none, and no read or write has a new step.
A block that keeps a view's table now also gets 40001 if it is idle beside that view's writer, because nothing predicts any longer that the write was harmless.

A wait of the statistics worker for an unreserved table counts as that of a writer. An error of the catalog worker restarts all sessions while it holds a lock.

**Tests.** `tests/sql/ddl/test_remote_locks.py`, `test_locks_between_gateways.py` and `test_writer_locks.py`.
