# A skipped Parse replaced the unnamed statement

**Found by:** a review, and reproduced by the independent check of suspected bugs.

**Symptom:** After an error in a pipeline, the client executed its `INSERT` again, and the gateway ran the `DELETE` whose Parse it had reported as skipped.

**Cause:** The deferred statements were resolved only after later Parse messages had been processed.

**Fix:** They are resolved before any Parse.

| Option | Result |
|---|---|
| Continue if the Parse repeats the statement | PostgreSQL shows one byte of the next message, and discards the old statement before any hook runs |
| Restore the old statement after an error | Its pointer is private, and a Parse with a syntax error leaves nothing to overwrite |
| Drop the new statement after an error | 26000 where PostgreSQL succeeds |

**Cost:** A pipeline that parses each statement no longer shares round trips: 2,040 to 2,550 µs per `INSERT` instead of 66 to 153 (three runs of 1,000, on a loaded machine).
Batches of a statement that is parsed once are unaffected.

**Test:** `test_a_skipped_parse_keeps_the_unnamed_statement`.
