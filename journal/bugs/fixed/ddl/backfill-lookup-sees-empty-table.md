# Running queries see a rewritten table as empty

**Found by** the independent check of DDL and migrations.

**Symptom.** A `STABLE` lookup in a backfill loop returned NULL once the loop had written the table.

**Cause.** The copied rows were inserts of a later command than the snapshot of the query.

**Fix.** The write buffer records each rewrite, and every scan sees its rows. If the copy includes a write that the snapshot must not see, or is still running, the scan fails with 0A000.

**Cost.** None.

**Test.** `tests/sql/ddl/test_reads_during_rewrites.py`.
