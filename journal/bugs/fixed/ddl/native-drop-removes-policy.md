# A native `drop_table` removed policies and views

**Found by:** the independent check of DDL, the catalog and access control.

**Symptom:** A loader replaced a table that a restrictive policy of another table used. The policy disappeared, and the
restricted role read every row.

**Cause:** The masters knew no dependencies, and gateways replay every drop with `CASCADE`.

**Fix:** With each DDL statement, the gateway gives the masters the tables and columns on which permanent objects depend
(`ddl/table_dependencies.cc`). The masters refuse to drop those for a native client, in log order. Old WAL entries have
no such list, and replay as before. The first gateway that starts after the upgrade supplies it.

**Cost:** A program that natively drops a table under a view has to drop the view first, or use `TRUNCATE`. Each DDL
commit reads `pg_depend` once.

**Test:** `tests/sql/ddl/test_object_dependencies.py`. `test_tables_of_native_clients_appear_in_sql` expected the view to
disappear, which no document promised. It now expects the refusal.
