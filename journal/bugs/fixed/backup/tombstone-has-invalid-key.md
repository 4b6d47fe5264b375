# A tombstone with an invalid key failed a dump, or deleted another row

**Found by** a tester of the operator's tools, as a lead. Its fixer found the lost row.

**Symptom.** A native deletion with a version accepted a `date` or timestamp key outside PostgreSQL's range, and `pg_dump` then failed on its tombstone.
It also accepted more fractional digits than a `timestamp(p)` key has. The restore of a dump rounded that tombstone's key, and so deleted the row of the rounded key.

**Cause.** The client validated such keys only for inserts and upserts, because it took every deletion for a lookup.

**Fix.** A deletion with a version validates its key as an insert does. Keys that are stored as text were already validated in every operation.

**Cost.** Such a deletion is now `INVALID_ARGUMENT`. One without a version still finds any key. A tombstone that an earlier client has left stays until its retention ends.

**Test.** `test_deletion_leaves_no_tombstone_of_an_invalid_key` in `tests/sql/ddl/test_dumped_tombstones.py`.
