# A lost snapshot ended the command

**Found by** the independent check of clients and connectors.

**Symptom.** It exited with 42704 if the exporting connection ended before the others had imported its snapshot.

**Cause.** That error counted as permanent.

**Fix.** It starts a new session.

**Cost.** None.

**Test.** `test_copy_restarts_if_its_snapshot_ends_before_the_import` in `tests/process/ingest/postgres/test_stalled_streams.py`.
