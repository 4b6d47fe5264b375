# Leases left no WAL space for a schema change on a full disk

**Found by.** The independent check of the [fix for schema changes on full disks](alter-on-full-disks-blocks-reads.md).

**Symptom.** After 49 leases, `ADD COLUMN` made the table unreadable.

**Cause.** Leases and schema changes shared half of the WAL's reserve. The masters commit DDL regardless, and reads then wait until
the tablets have the new schema.

**Fix.** Schema changes may use a further quarter. Exempting them from every limit would let them take the space that elections and
`DROP TABLE` need. So 2 MiB of schema changes on a disk that stays full still have this effect, because the reserve is
[not recycled](../../open/limits-of-full-disks.md).

**Test.** `test_a_schema_change_applies_after_leases_have_used_their_share_of_the_wal` in `tests/process/python/test_full_disks.py`.
