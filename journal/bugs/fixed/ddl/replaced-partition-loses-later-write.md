# A replaced partition loses a later write

**Found by** the independent check of the core. It has the cause, fix and tests of [the replaced column](replaced-column-loses-later-write.md).
