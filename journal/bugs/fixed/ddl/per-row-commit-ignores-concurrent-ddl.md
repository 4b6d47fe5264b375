# A commit per row ignored concurrent DDL

**Found by:** the review of the fixes to DDL.

**Symptom:** With `nyala.atomic_commit = off`, a write that followed the commit of a rebuild went into the renamed table, and
one that followed a new `CHECK` violated it.

**Cause:** [Only atomic commits](blind-write-sees-half-of-ddl-transaction.md) named their catalog. That fix had left
these writes out because they have the contract of native writes, but native writes name no table or constraint from an
outdated catalog.

**Fix:** A write can name its catalog too, and is refused in the order of the log. The gateway then waits for the DDL, checks
its statements, and sends only the refused rows again. If the check fails after other rows were applied, the error is 40003
with their counts.

**Test:** `tests/sql/gateway/test_lagging_gateway.py`, whose tests of writes run in both modes.
