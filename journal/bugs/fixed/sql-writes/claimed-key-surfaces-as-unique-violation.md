# A lost claim of a key showed as a duplicate

**Found by.** The independent check of the fixes.

**How it showed.** `INSERT ... ON CONFLICT DO NOTHING; IF FOUND THEN INSERT` gave 23505.

**Cause.** A transaction that had used no stored value [was not asked
about](../transactions/conflict-surfaces-as-unique-violation.md), although its row counts had told whether rows exist.

**Fix.** For such a transaction, the tablets check that.

**Cost.** None.

**Test.** `test_a_lost_claim_is_no_duplicate` in `tests/sql/transaction/test_repeated_statements.py`.
