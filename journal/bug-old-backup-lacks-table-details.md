# Tables that were restored alone from an old backup differed (partly open)

**Found by:** a reading of the restore's fixes, and repeated with backups of 0.2.0 and 0.3.0.

**Symptom:** With `--tables-only`, `public."sales.2027"` with a `serial` column became `sales."2027"`, and refused all writes. From
0.2.0, so did a table whose default used a sequence of another schema. Every sequence from 0.2.0 has PostgreSQL's default options.

**Cause:** These backups record a table's name without saying which dot ends the schema, and 0.2.0 records nothing about
sequences. The restore guessed, and PostgreSQL refuses a sequence whose owner is in another schema.

**Fix:** A sequence that the table owns gives the schema. For 0.2.0, that is one with the name that PostgreSQL generates. A
sequence of another schema gets no owner.

**Still open:** A dotted name without such a sequence is split at its first dot, and a sequence from 0.2.0 loses its options
and `ALWAYS`. It does continue beyond its column's values. A backup of chosen tables does not contain these facts, so no fix is
possible for it. A whole backup has them only as the text of its statements, which only a gateway can evaluate. Restoring it
whole into a new cluster, and taking a backup there, keeps everything.

**Test:** `tests/compatibility/test_stored_backups.py`, and `tests/known_bugs/test_old_backup_lacks_table_details.py`.
