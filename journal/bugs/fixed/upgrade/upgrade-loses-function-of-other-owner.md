# The upgrade lost another role's function

**Found by.** The independent check of the fixes.

**How it showed.** A function that an old version had lost came back, and hid it.

**Cause, fix and test.** See [upgrade-revives-dropped-function.md](upgrade-revives-dropped-function.md).
