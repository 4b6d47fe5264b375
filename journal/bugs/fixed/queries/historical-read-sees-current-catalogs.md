# A historical read saw the current system catalogs

**Found by:** reading `historical_reads.cc`.

**Symptom:** A policy that read `pg_class.relacl` showed a role rows from before its grant. So did one that tested a grant option
with `has_table_privilege`, or an admin option with `pg_has_role`. Queries of `pg_class`, `obj_description` or `regclass` returned the current state.

**Cause:** The check skipped every built-in relation. For the privilege functions it compared grants, but not their options.

**Fix:** These reads fail with 72000 if DDL after the timestamp can affect them.

| Way to the catalog | Check |
|---|---|
| A scan or `COPY` | A fact for each of the 11 catalogs whose rows are compared. Any DDL counts for the others, since a scan of `pg_depend` for each entry would make the replay quadratic |
| The same under an older PostgreSQL snapshot, as in `REPEATABLE READ` | That snapshot must include the last entry in force at the timestamp |
| A built-in function | Any DDL counts. `pg_proc` does not mark such functions, so they are chosen by name: a new `pg_` function counts unless it is exempted |
| `regclass` and similar types | The same. No hook sees their input and output functions, so the query and the identifiers in its functions' bodies are searched. A first version searched only SQL bodies for the built-in names, and missed domains and PL/pgSQL's variables |
| A cursor, or DDL during a query | The check is repeated before and after each fetch. A first version omitted that for a query of no Nyala table |
| A cached plan or PL/pgSQL simple expression | Such a read discards the session's plans |

Keeping old catalog rows [was rejected earlier](../../../design/historical-reads.md): PostgreSQL's caches hold one version.

**Cost:** `has_table_privilege` now fails after unrelated DDL too, and so does `pg_dump --snapshot` after any DDL. The workers of a parallel
`pg_dump` read no catalog. DDL during a fetch fails that fetch at its end, after it may have sent rows.

**Test:** `tests/sql/read/test_historical_system_catalogs.py`, and `tests/sql/security/test_historical_privileges.py`. 22 cases failed before the fix.
