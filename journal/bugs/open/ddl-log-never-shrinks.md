# The DDL log never shrinks (partly open)

**Found by:** a review of the limits in the manual.

**Symptom:** Every statement stays in the log, also each `setval` and those of dropped objects. Gateways start more slowly, and
beyond [1 GiB](../fixed/backup/schema-owner-ends-backups.md) only `--tables-only` backups work.

**Cause:** Gateways rebuild their catalog from the statements' text, which the masters cannot interpret.

**Fixed before:** [A master joins](../fixed/ddl/unprivileged-role-grows-ddl-log.md) with a log of any size, and a role without rights
cannot fill it.

**Fix:** After DDL, the catalog worker takes a SHA-256 digest of the rows of
all system catalogs. If it has seen that digest before, the entries in between together change nothing, and the masters mark them. Backups
skip marked runs. That covers objects that are created and dropped again, repeated grants, and `OR REPLACE` with the same definition.

Starting gateways skipped them too. They now load a [checkpoint](../../design/catalog-checkpoints.md) if their release has one, and replay every later entry.

The rows include OIDs and are not interpreted, so an irrelevant difference costs only a missed run. A gateway that has skipped a statement marks nothing.
A review found one row that differs between gateways, the superuser's initial password. The first logged one therefore also writes a label.

| Option | Result |
|---|---|
| A checkpoint as SQL text | It must keep dropped columns' numbers, the IDs of sequences and the values of `'now'`. An omission silently changes definitions |
| Remove the statements of a dropped object | They can have lasting effects, as through `LIKE` or `ON ALL TABLES` |
| Delete the marked entries | A gateway that is cut off in the middle of a run would keep its objects |

**Cost:** The digests take at most 5% of the worker's time, and the next DDL can wait for one. Catalogs above 64 MiB get none.
A review found that this limit omitted TOAST tables, so that 1 GiB of comments on temporary tables stopped the worker. It now counts every value, and omits temporary objects.

**Still open:** The masters keep all entries. A gateway without a checkpoint replays them all. Backups still get the statements whose run includes any lasting change: a new password, a `setval` or restart of a
sequence, or a table that replaces another. They also get the runs that begin before a
gateway's start, or at a state that lasted too briefly for a digest.

**A logical snapshot** would let the masters truncate the log. It was not built, and no code was tried. From reading the code, it needs these steps, of which only the last changes anything for users:

1. Write the catalog as log entries, in dependency order. They must keep the numbers of dropped columns, the stored texts of enum values, the IDs of sequences and tables, and the change log of historical reads.
2. Compare the snapshot's replay with the full one. The digest above includes OIDs, so it cannot serve.
3. Store what the masters derive from old entries: `ReusedNames`, `find_last_change`, the commit timestamps of transactions, and the facts of Kafka's `TableHistory`. The alternative is to keep each entry without its statements.
4. After finalization, replace the entries before the snapshot, and make starting gateways and backups begin there.

**Test:** `tests/sql/ddl/test_redundant_ddl.py`. For the remainder, `tests/known_bugs/test_ddl_log_never_shrinks.py` is expected to fail.

**Replay time.** Without a checkpoint, 1,000 entries other than `TRUNCATE` and changes of range partitions take about 1.5 s. After a restore, that is about 3 ms per created and dropped table.
