# Tables that were restored alone from an old backup differed (partly open)

**Found by:** a reading of the restore's fixes, and repeated with backups of 0.2.0 and 0.3.0.

**Symptom:** With `--tables-only`, `public."sales.2027"` with a `serial` column became `sales."2027"`, and refused all writes. From
0.2.0, so did a table whose default used a sequence of another schema. Every sequence from 0.2.0 has PostgreSQL's default options.

**Cause:** These backups record a table's name without saying which dot ends the schema, and 0.2.0 records nothing about
sequences. The restore guessed, and PostgreSQL refuses a sequence whose owner is in another schema.

**Fix:** A sequence that the table owns gives the schema. For 0.2.0, that is one with the name that PostgreSQL generates. A
sequence of another schema gets no owner.

A whole backup also has the statement that named each table, in which an identifier with a dot must be quoted. The restore
finds that statement through the log's table changes. A search of the whole log for the quoted name was wrong for a table that
was created as `"sales.leads"` by mistake and then moved to `sales.leads`, and for a name in a comment.

**Still open:** A backup of chosen tables has neither that statement nor, from 0.2.0, any option of a sequence, so no fix is
possible for it. A sequence from a whole backup of 0.2.0 also loses its options and `ALWAYS`, although it continues beyond its
column's values. The approach that gives names does not extend to it: `CREATE SEQUENCE` and `ALTER SEQUENCE` have no table
change, so that only a replay with their `search_path` and all renames says which sequence they mean. Restoring the backup whole
into a new cluster is that replay, and a backup taken there keeps everything.

**Test:** `tests/compatibility/test_stored_backups.py`, and `tests/known_bugs/test_old_backup_lacks_table_details.py`.
