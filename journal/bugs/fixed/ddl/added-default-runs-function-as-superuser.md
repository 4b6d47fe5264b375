# ADD COLUMN ran an owner's function as the superuser

**Found by.** The independent check of the fixes.

**How it showed.** With `constraint_exclusion = on`, a function in a `CHECK` read a table without a grant.

**Cause, fix and test.** See [added-default-exceeds-row-limit.md](added-default-exceeds-row-limit.md).
