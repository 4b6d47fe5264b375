# An insert into a dropped range reports success

**Found by** the independent check of DDL and migrations.

**Symptom.** In a block, an upsert into a range that another gateway had dropped reported one row, so no savepoint could catch the 23514 that `COMMIT` then raised.

**Cause.** The statement checks the gateway's cached routes, and a range drop does not wait for other gateways.

**Fix.** That commit fails with 40001 and refreshes the routes, so the repeated statement gives 23514. Checking each statement would cost every upsert a round trip.

**Cost.** None.

**Test.** `tests/sql/ddl/test_outdated_handles.py`.
