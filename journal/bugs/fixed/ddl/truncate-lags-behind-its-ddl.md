# A truncation lagged behind the DDL of its transaction

**Found by:** the independent check of recorded histories.

**Symptom:** After `BEGIN; TRUNCATE t; GRANT SELECT ON t TO analyst; COMMIT`, the role read the truncated rows on another
gateway.

**Cause:** A single removal without writes took one phase, so gateways applied the grant before the masters had closed the
old tablets.

**Fix:** A truncation or range drop beside any definition takes two phases, which close the tablets at the commit timestamp.

**Cost:** Such a transaction, including `TRUNCATE ... RESTART IDENTITY`, needs the old tablets to be available.

**Test:** `test_grant_is_not_visible_before_its_truncation` in `tests/sql/gateway/test_lagging_gateway.py`.
