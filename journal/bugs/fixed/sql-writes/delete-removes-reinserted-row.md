# DELETE and UPDATE wrote a row that had replaced the scanned one

**Found by.** The independent check of clients and connectors.

**How it showed.** `DELETE FROM carts WHERE NOT EXISTS (...)` removed a cart that was deleted and inserted again, with
an item, during the statement. PostgreSQL skips it.

**Cause.** The write named its row only by the key, and a tablet could not tell a new row from an updated one.

**Fix.** A hidden column holds the timestamp of each row's insert. A write that found its rows by a scan carries that
scan's timestamp, and treats a later row as absent. A row that the transaction itself has written is exempt. Rewriting a
row of a table with only key columns is now one operation, since a deletion and an insertion would make it a new row. A
version check was rejected, because it would fail such statements beside any stream of updates.

**Cost.** One more column per insert, which deletions and such updates read. Tablet files have format version 3.

**Test.** `test_a_row_that_replaces_a_scanned_one_is_not_written` and the next in `tests/sql/transaction/test_written_row_locks.py`,
and the storage model.
