# As a synchronous standby, the stream applied changes before their reload

**Found by** the review of [the fix of a deadlock](synchronous-source-deadlocks-with-snapshot.md).

**Symptom.** With `synchronous_standby_names = '*'`, a transaction that rewrote one table and updated another showed the update with the old rows. Without another standby, the first copy never started.

**Cause.** Such a commit is invisible until the stream confirms it, and the stream confirmed only what it had applied. So it applied transactions whose DDL it could not see, and those that blocked the reload's snapshot. A new slot waits for every invisible commit.

**Fix.** A physical replication connection without a slot confirms those commits, while the stream's slot keeps their changes (`commit_release.h`). It does so in three cases:

| Case | Confirmed |
|---|---|
| A streamed, invisible transaction holds a lock of DDL on a published table, an enum type or a publication | The log up to it, after the earlier transactions have applied |
| Waiting commits prevent the snapshot of a reload | The log up to the last catalog read |
| The first slot is being created | What has waited for 2 s, so that a working standby comes first |

A first version took a lock of any type for DDL, and so also confirmed each transaction that drops a temporary table.
Confirming every commit before applying it would be simpler, but the source's clients could then rely on none. Keeping the stream open does not work: the source counts only one of two standbys of equal priority.

**Cost.** Those commits return before Nyala has them, which matters if the source is lost before the reload ends. A transaction with DDL or `TRUNCATE` reopens the stream, and each commit reads `pg_locks`. Other sources pay nothing.
`ALTER PUBLICATION ... SET (publish = ...)` holds no lock, and needed [another fix](waiting-publication-change-filters-commits.md).

**Test.** The first two tests of `tests/process/ingest/postgres/test_standbys.py`.
