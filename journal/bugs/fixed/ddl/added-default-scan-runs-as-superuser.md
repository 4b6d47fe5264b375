# The scan of ADD COLUMN was planned as the superuser

**Found by.** The independent check of the fixes.

**How it showed.** A second check found [the same bug](added-default-runs-function-as-superuser.md).

**Cause, fix and test.** See [added-default-exceeds-row-limit.md](added-default-exceeds-row-limit.md).
