# A standby as the source stalled the stream, and hid DDL

**Found by** the review of [the fix for repeated truncations](repeated-truncation-stalls-whole-stream.md), and a reading of PostgreSQL's `pg_current_snapshot`.

**Symptom.** No table advanced under back-to-back truncations. A transaction with a rewrite could also apply before its reload.

**Cause.** A standby keeps its running transactions in a part of the snapshot that `pg_current_snapshot` omits. So they counted as seen by the last catalog read, and a snapshot without a slot could not be located in the stream.

**Fix.** On a standby, a catalog read has seen the commits up to the replay position before it. A reload locks its tables, which stops the replay at the next truncation, and takes its snapshot while the position stands still (`standby_snapshot.h`).
Two equal readings of the position are not enough, because a commit is visible before the position passes it. The replay must also wait for the lock, or have no further log.

**Cost.** The replay waits during the reload, and cancels it after `max_standby_streaming_delay`. A new table, or one whose publication has changed, still needs a slot's snapshot, and so a pause in the truncations.

**Test.** The last two tests of `tests/process/ingest/postgres/test_standbys.py`.

The remaining stall is in `tests/known_bugs/test_truncations_stall_ingest.py`.
