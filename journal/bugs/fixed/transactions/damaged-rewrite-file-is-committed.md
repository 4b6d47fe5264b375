# A rewrite stored a damaged temporary file

**Found by.** The independent review of [the fix for the write buffer](damaged-write-buffer-is-committed.md).

**Symptom.** After one bit of its file had changed, `ALTER COLUMN ... TYPE` replaced an acknowledged value.

**Cause.** A rewrite, a refresh and `CREATE TABLE AS` keep their rows in PostgreSQL's tuplestore, which has no checksum.

**Fix.** One hash covers all saved rows, and a mismatch at the last one gives XX001. The files of PostgreSQL's own sorts and joins have no checksum, as in PostgreSQL.

**Cost.** Two hashes and two copies per row.

**Test.** `test_a_rewrite_stores_no_damaged_value`.
