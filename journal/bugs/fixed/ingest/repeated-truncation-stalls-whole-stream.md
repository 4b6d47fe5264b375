# Repeated truncations stalled the whole stream

**Found by** the independent check of ingest.

**Symptom.** No table advanced while a job truncated and filled one table in a loop.

**Cause.** Each truncation demands a reload. A slot's snapshot is taken before the table can be locked, so the next truncation always invalidated it.

**Fix.** If a slot's snapshot fails, the session locks the tables first, and takes an ordinary snapshot (`slotless_snapshot.h`). It then finds that snapshot's position by reading the stream: after the last transaction that the snapshot sees. It tries again in these cases:

- An invisible transaction before that position changes a copied table, or the catalog.
- A writer of those tables may have committed before the stream's start, and is invisible.
- A writer is still running that may precede a change of the publication or of an enum.

New tables and columns are copied from the same snapshot after a reload, because the next session may need another reload.

| Rejected | Reason |
|---|---|
| Locking before the slot is created | The waiting `TRUNCATE` has a transaction ID, and the slot waits for it |
| Letting a streamed truncation explain the new file | `SET UNLOGGED` and `SET LOGGED` can follow in the same transaction |

**Cost.** Each truncation still reloads its table. An attempt takes a transaction ID on the source. A role that can read only some columns can still stall. [A standby](standby-source-stalls-and-misses-ddl.md) needs another method.

**Test.** `test_stream_advances_during_repeated_truncations` in `tests/process/ingest/postgres/test_stalled_streams.py`.

The remaining stall is in `tests/known_bugs/test_truncations_stall_ingest.py`.
