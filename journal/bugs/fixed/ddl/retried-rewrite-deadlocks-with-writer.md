# A retried rewrite deadlocks with a writer

**Found by** the independent check of the core. It has the cause, fix and tests of [the reload's deadlock](reload-deadlocks-with-writer.md).
