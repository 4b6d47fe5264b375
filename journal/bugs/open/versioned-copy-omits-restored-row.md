# A copy with a version column omits a restored row

A source with a version column deletes a row at version 6, and later has it again at version 6, because Kafka has [repeated a deletion and a write](../../design/repeated-deletions.md).
If an export of its changes falls between the two, one file has `delete` and the next has `upsert`, both at version 6. In a table with a version column, the import of the first leaves a final tombstone,
which skips the second. Both commands succeed, and the copy lacks the row until it gets a higher version.

By the same rules, a key that the source inserts with a lower version after its tombstone has expired is skipped while the copy has the older row or its tombstone. That case has no test.

A copy without a version column applies the files in their order, and equals the source.

| Possible fix | Obstacle |
|---|---|
| The file's upserts replace a tombstone of their version | Importing an older file again would undo a deletion that had a version or came from SQL. It does not help a lower version |
| The file marks a provisional deletion | A change scan returns the row at `since`, and no state of its tombstone. It does not help a lower version either |

**Test.** `tests/known_bugs/test_versioned_copy_omits_restored_row.py`, an expected failure.
