# A dump can have a range without its partition (open)

**Found by** a tester of the operator's tools, in 4 of 189 dumps beside `CREATE TABLE ... PARTITION OF`.

**Symptom.** The restored table has an empty range that no partition names, and `CREATE TABLE ... PARTITION OF` for it gives 42P17. `nyala.drop_range_partition` removes it.

**Cause.** pg_dump reads the partitions from the gateway's catalog, at its snapshot. It reads the ranges from `pg_class.reloptions`, for which `list_range_options` fetches the masters' current ones.

**Not fixed.** That function needs the ranges at a snapshot, and `fetch_table` has no timestamp. A 40001 after any later range change would fail dumps that are right today. No code was tried.

**Test.** `tests/known_bugs/test_dump_has_later_range.py`, a strict expected failure. It sends the query itself, because pg_dump cannot be paused there.
