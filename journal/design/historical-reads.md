# The catalog of a historical read

**Problem.** A read at a chosen timestamp paired old rows with the current catalog. After two tables swapped names it returned the
other table's rows, and a new role read a value that was erased before its grant. The identifier of an exported snapshot contains a
plain timestamp, so an import had the same faults.

## What changed

| Option | Verdict |
|---|---|
| Plan under the old catalog | PostgreSQL's caches hold one version, and a restarted gateway has no old rows |
| Reject after any DDL, or any invalidation of a used object | A grant to another role would end a parallel `pg_dump` |
| Classify each DDL statement | Cascades, `DROP OWNED` and every new statement need a case |
| Compare catalog rows, split into facts (chosen) | One function per catalog. A removal, such as that of a restrictive policy, counts like an addition |

The facts are in two files. Security labels would have been transactional, but would grow the catalog that the detection of
redundant entries hashes.

## When it changed

Only DDL with writes had a timestamp. One from before the commit is too early: a gateway that lags still answers under the old
catalog at later timestamps, and a repetition would differ. One that each gateway takes itself is lost at a restart. So the masters
fetch it once the entry is in force everywhere. A missing timestamp only rejects more reads, so it never fails DDL.

## Wrong guesses

- The first version rejected every read of a table that was renamed or had lost a column. The history checker drops columns and
  requires its reads. A plan does not show a `*`, so the check now looks at the statement's words.
- Summing the changes, so that a change and its reversal cancel, passed the tests but is unsafe. An entry is recorded before its local
  commit, so a pending `REVOKE` would hide a `GRANT` that the statement still uses.
- Counting every function that the session has used would reject unrelated reads. Functions are checked when they are inlined or
  initialized instead, and choosing a timestamp discards the cached plans.

## Cost

Medians of three alternating runs, in ms, with one master and one tablet server on a machine with a load of 70 on 32 cores.

| Statement | Before | After |
|---|---|---|
| Point read, latest | 0.08, 0.08, 0.12 | 0.08, 0.15, 0.08 |
| Point read, before 30 to 90 entries | 0.14, 0.17, 0.29 | 0.17, 0.27, 0.16 |
| The first such read before 100,000 new columns | 0.3, 0.3, 0.4 | 2.9, 4.2, 11.5 |
| `CREATE VIEW` | 12.0, 12.1, 7.0 | 8.3, 12.6, 11.9 |
| The same beside 100,000 columns, with a scan of `pg_attribute` | 8.0, 7.9, 6.3 | 14.7, 17.0, 14.7 |

That scan would have made the replay quadratic, so only the columns of invalidated relations are compared now.

**Tests.** `tests/sql/read/test_historical_catalog.py` and `tests/sql/security/test_historical_privileges.py`.
