# A restore moved a table to the schema public

**Found by.** The independent check of the fixes to storage and SQL.

**How it showed.** With `--tables-only`, `sales.orders` from 0.3.0 became `public."sales.orders"` if a literal in its
transaction quoted that name. A dotted name was still split after a drop and creation in one transaction, or after a
comment.

**Cause.** [The first fix](old-backup-lacks-table-details.md) searched the entry's whole text, and used its first
naming. No release has it.

**Fix.** Each statement is decoded, and counts only if it is a `CREATE TABLE` or `RENAME TO` of that identifier. The
decoder moved to `src/protocol` for this. If one transaction gives the same text both as a dotted name and as a schema
and name, the first dot still ends the schema.

That fix still restored a table `s."s.w"` that was renamed to `w` as `public."s.w"`, and split `"new.a.b"` that was renamed
to `"a.b"`: it passed over a change whose old name ends with the new one, as after `SET SCHEMA`. Such a change now counts
if a `RENAME TO` in its transaction has both names.

**Cost.** None.

**Test.** `test_names_with_dots_are_kept` in `tests/compatibility/test_stored_backups.py`.
