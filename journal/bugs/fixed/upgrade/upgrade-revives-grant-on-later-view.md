# The upgrade gave a view the grants of a lost one

**Found by.** The independent check of the fixes.

**How it showed.** A role could read a view that was never granted to it.

**Cause, fix and test.** See [upgrade-revives-dropped-function.md](upgrade-revives-dropped-function.md).
