# An evicted gateway reported the errors of its old catalog

**Found by:** the independent check of DDL, the catalog and access control, and that of recorded histories.

**Symptom:** After acknowledged DDL, a gateway that had missed it answered with 42P01, 42703, 42501, 23514 or 23502, and
refused a new password with 28P01. Clients neither retry nor fail over after those.

**Cause:** The generation was confirmed only for statements and logins that succeeded.

**Fix:** A failed login is confirmed too. For statements, a filter on the connection confirms the generation before an error
leaves, and replaces the error if that fails. The parser has no hook. The proposed `emit_log_hook` runs only for messages
that are logged, which an operator can configure.

**Cost:** One round trip to a tablet for an error of an unconfirmed statement.

**Test:** `test_evicted_gateway_reports_no_error_of_its_older_catalog` in `tests/sql/gateway/test_lagging_gateway.py`.
