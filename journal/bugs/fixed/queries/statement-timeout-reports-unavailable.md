# A commit that reached `statement_timeout` gave 58000

**Found by.** The fifth independent check of the connectors.

**How it showed.** On a healthy cluster, such a commit reported unavailable tablets instead of 57014.

**Cause.** The gateway merges that setting into the commit's timeout, and reported every timeout alike.

**Fix.** A commit without effect gives 57014 if `statement_timeout` was the lower limit. The message still names the last failure.

**Cost.** None.

**Test.** `tests/sql/transaction/test_commit_timeout_errors.py`.
