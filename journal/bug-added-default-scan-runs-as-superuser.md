# The scan of ADD COLUMN was planned as the superuser

**Found by.** The independent check of the fixes.

**How it showed.** A second check found [the same bug](bug-added-default-runs-function-as-superuser.md).

**Cause, fix and test.** See [bug-added-default-exceeds-row-limit.md](bug-added-default-exceeds-row-limit.md).
