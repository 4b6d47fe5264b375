# Catalog checkpoints

**Problem.** A gateway replayed the whole DDL log at every start, and tools such as dbt run DDL all day. Skipping the runs of entries that
[change nothing](../bugs/open/ddl-log-never-shrinks.md) missed every job that replaces a table or view. It also left gaps in the change log,
so a restarted gateway rejected historical reads of all tables at the timestamps within a run.

Only the last option was built and measured.

| Option | Assessment |
|---|---|
| SQL text, as `pg_dump` writes it | Later PostgreSQL versions can read it, so it could replace the log. It needs code for each kind of object, and for dropped columns' numbers, the IDs of tables and sequences, and the stored texts of renamed enum values. An omission changes a definition for good. Loading it runs a statement per object, and gives new OIDs, which the change log uses |
| A copy of the data directory | Includes dead rows, temporary objects, WAL and the gateway's own password |
| **The rows of the system catalogs** | Interprets no definition, so new kinds of DDL need no code. Keeps OIDs. Comparing bytes verifies a load. Only the same release and PostgreSQL version can load it |

So the checkpoint is a cache, and the log stays the record: a checkpoint that is missing or cannot be loaded costs only time. Gateways no longer skip entries.
The digests that find redundant runs for backups now use the checkpoint's reader instead of their own.

## Measurements

CPU seconds of the catalog worker until the gateway is ready, old and new alternately, three times each. The machine had 32 cores and a load of about 50, so
the elapsed times vary more. The log has 20 tables, then transactions of 100 statements that drop, create, grant and comment on 20 views.

| Log | Replay | Checkpoint | Elapsed, replay | Elapsed, checkpoint | Size |
|---|---|---|---|---|---|
| Empty | 0.04–0.05 | 0.08–0.13 | 1.1–1.3 | 1.1–1.8 | None |
| 2,500 statements | 0.61–0.67 | 0.17–0.23 | 3.0–3.7 | 2.4–2.7 | 0.46 MB |
| 21,000 statements, same catalog | 5.0–5.5 | 0.21–0.28 | 7.0–8.6 | 1.5–3.1 | 1.2 MB |
| Then 2,000 more views and 2,000 sequences | 8.5–9.0 | 1.4–2.6 | 10.0–11.3 | 2.8–5.7 | 1.9 MB |

The hash of the baseline adds about 0.05 s to every start.

## What the first draft missed

- An unlogged sequence needs an init fork. Without that code, one such sequence made every checkpoint unusable.
- A checkpoint that crashed the worker would have been loaded again after each restart. A gateway now tries once.
  An error and an `abort` were injected in a temporary build after the rows were installed: both ended in a replay with the right catalog. No permanent test does that.

## Not solved

- The masters keep the whole log, backups hold it, and the first gateway of a release replays it, now without skipping. The replay's repairs of
  old statements therefore stay. Trimming needs the SQL form. It can be verified before it replaces a prefix: replay it in an empty gateway, and compare the
  rows with this checkpoint's under a mapping of OIDs.
- The change log grew by about 40 compressed bytes per statement above, so a checkpoint would reach its 32 MiB after about 800,000. Later statements are then replayed.
  Dropping the records that precede every table's history would bound it.
- A load is compared with the catalog of the gateway that saved it, not with a replay. If a bug made that catalog differ from the log, a restart
  no longer corrects it: only a new release does. `tests/sql/ddl/test_catalog_checkpoints.py` compares the two on generated DDL.
