# A revoked role received the rows of the revoking transaction

**Found by:** the independent check of DDL, the catalog and access control.

**Symptom:** After `REVOKE SELECT; INSERT` in one transaction, the role got the new value in a cast error, and in `COPY` rows
before its 40001.

**Cause:** The gateway checked for such commits only before the first row and after the last.

**Fix:** [The check](new-rows-read-under-old-catalog.md) runs for every batch and every read by key, before anything uses
it.

**Test:** `test_revoked_role_receives_no_row_of_the_revocation` in `tests/sql/gateway/test_lagging_gateway.py`, also for a
membership, a schema and `BYPASSRLS`.
