# A dump omitted tombstones

**Found by.** The independent check of suspected bugs.

**Symptom.** After `pg_dump` and its restore, an outdated event brought a deleted row back.

**Cause.** `pg_dump` reads rows with `COPY`, which showed no tombstone.

**Fix.** The gateway recognizes that `COPY`, and appends the tombstones as lines with one more field. A dump adds primary keys after the data, and a table without a key
cannot store a tombstone. So the first such line defines the key, the restoring `COPY` adds it, and the dump's later statement is skipped.

| Carry them in | Verdict |
|---|---|
| A computed option of the table or its key, as the ranges are | A restore of only the schema would skip inserts, a restore of only the data would lack them, and the DDL log would hold them |
| A configuration table of the extension | `pg_dump` omits those of a built-in extension, and with `--table` |
| The table's data | Chosen |

A dump that cannot have them first got a warning, but `pg_dump` prints those only with `--verbose`. It now fails, as it does for row security.

The lines were first written at any cluster version, since no process of the cluster reads a dump. A review restored one after a rollback to 0.5.0, which left the table empty.
Until finalization, a dump now has no tombstones.

**Cost.** With tombstones, `--inserts` and a role that only has `SELECT` need `nyala.dump_tombstones=off`, as does a restore into PostgreSQL or 0.5.0. The key that `COPY` adds lacks its index's storage parameters, which have no effect.

**Test.** `tests/sql/ddl/test_dumped_tombstones.py`.
