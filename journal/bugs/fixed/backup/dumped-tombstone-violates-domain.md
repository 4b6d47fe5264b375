# A dump does not restore if a tombstone violates its domain

**Found by.** The independent check of the operator's tools.

**Symptom.** `pg_dump` succeeded, but the restore of a table failed with 23514, and `pg_restore --clean` left it empty. Every row was valid. A native client had deleted
a key that its domain rejects, or the domain had got a `NOT VALID` constraint after such keys were deleted.

**Cause.** [The restore of tombstones](dump-omits-tombstones.md) parsed their keys and versions with the input function of the domain, which runs its constraints.

**Fix.** It uses that of the base type, as the dump does. No release had the bug.

**Cost.** A lookup of the type for each field of a tombstone.

**Test.** `test_tombstones_need_not_satisfy_their_domains` in `tests/sql/ddl/test_dumped_tombstones.py`.
