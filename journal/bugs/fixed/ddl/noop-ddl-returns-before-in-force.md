# DDL without effect returned before earlier DDL was in force

**Found by:** the independent check of DDL, the catalog and access control.

**Symptom:** `DROP POLICY IF EXISTS`, repeated after 40003, returned at once. A later session on another gateway still read
under the policy.

**Cause:** A statement that changes nothing appends no entry, and only entries were waited for.

**Fix:** It asks the masters to wait until the position that it relied on is in force on the gateways, and the recent changes
of the tables that it names on their tablets. Waiting for all tables would have let one lost tablet fail every `CREATE TABLE
IF NOT EXISTS`.

**Cost:** One more call to the masters.

**Test:** `test_statement_without_effect_waits_for_earlier_ddl` in `tests/sql/gateway/test_lagging_gateway.py`, and
`tests/scenario/master/ddl_enforcement_test.cc`.
