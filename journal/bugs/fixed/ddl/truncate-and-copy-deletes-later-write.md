# TRUNCATE and COPY deletes a later write

**Found by** the review of the fixes of locks.

**Symptom.** A reload that scanned no table deleted a write that was acknowledged after its `TRUNCATE`.

**Cause.** Only a scan set the time since which the removed tablets must be unchanged.

**Fix.** [The removal takes a timestamp](truncate-deletes-later-write-of-other-gateway.md).

**Test.** `tests/sql/ddl/test_locks_between_gateways.py`.
