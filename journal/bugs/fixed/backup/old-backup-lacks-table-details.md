# Tables that were restored alone from an old backup differed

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

A whole backup of 0.2.0 has a sequence's options in the text of its statements. These have no table change, and only a replay
could resolve their `search_path`. So the restore takes every clause with a name that renames connect with the sequence, in any
schema. If one clause creates it, the later ones apply in order. If several do, they must agree, and none may be altered.
Otherwise the restore fails before it writes anything. So it does for `CYCLE`, where the column does not show the next value,
and for an identity column that `LIKE` copied if the log sets any option. A test compares the result with a replay's.
The review of this fix found that a `CREATE SEQUENCE` without options still got its column's type. It now gets `bigint`.

**Cost:** Those tables need a whole restore into a new cluster, and a backup there, which keeps everything.

**A backup of chosen tables** cannot show these details, because different databases give the same backup:

- It has no DDL log. `public."rates.2027"` and `rates."2027"` both have the name `rates.2027`, and without a sequence nothing
  else in a definition names the schema.
- 0.2.0 records an identity column as a default without an expression, whatever its options, and other sequences only by
  their names in `nextval`.

Version 0.4.0 kept guessing there, since a rejection would have left such a backup without any way to be restored. That
overlooked the user, who knows the answers. The restore now fails with a list of the `--sql-name` and `--sequence` arguments that
it needs. `SCHEMA.*` and `*=` keep that to one argument each in the usual case. Versions 0.3.0 and 0.4.0 share a format version,
so a JSON field that only 0.4.0 writes tells them apart.

**Test:** `test_stored_backups.py` and `test_supplied_backup_details.py` in `tests/compatibility`.
