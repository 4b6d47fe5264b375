# An exported snapshot lacked the rows of a new range

**Found by.** The independent check of consensus.

**Symptom.** Within a second after another gateway had added and loaded a range, `pg_dump --jobs` omitted its rows.

**Cause.** Only the tablets of the cached routes confirmed the snapshot.

**Fix.** When the snapshot is closed, one tablet of each table with ranges also confirms the table's version. A new range takes writes only
after all older tablets have the new version, so one is enough. For a table without tablets the client asks the masters. If they do not
answer, the snapshot still serves the other tables, but cannot be exported.

**Cost.** A call per table with ranges. While the masters are down, an empty one delays each snapshot of all tables by 2 s.

**Test.** `the_latest_snapshot_covers_it` in `tests/scenario/client/added_range_test.cc`, and `tests/sql/read/test_range_snapshots.py`.
