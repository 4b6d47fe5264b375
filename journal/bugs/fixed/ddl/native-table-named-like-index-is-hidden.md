# A native table with the name of a primary key was hidden

**Found by:** the independent check of DDL, the catalog and access control.

**Symptom:** The table accepted rows, and SQL gave 42809.

**Cause:** The masters' list of names had only views and sequences.

**Fix:** The list now has the keys whose names a user chose, and the masters refuse those. A key with a generated name,
such as `items_pkey`, is renamed by the replay instead. Listing those too would need a catalog change after every native
creation, which would conflict with concurrent SQL transactions.

**Test:** `tests/sql/ddl/test_object_dependencies.py`. `test_tables_of_native_clients_appear_in_sql` used this bug to get a
table that PostgreSQL cannot represent, and now uses a name in the schema `nyala`.
