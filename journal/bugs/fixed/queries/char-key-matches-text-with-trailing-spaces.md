# DELETE removed a char(n) key that did not match

**Found by.** The independent check of queries.

The cause, fix and test are those of [the comparison](char-key-matches-unequal-text.md).
