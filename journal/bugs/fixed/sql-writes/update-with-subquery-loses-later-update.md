# A write that read its row through a subquery overwrote a later update

**Found by.** The independent check of clients and connectors.

**How it showed.** In a transaction, `SET balance = (SELECT balance ...) + 1` returned. Another session added 10, and
the first committed: 101, where PostgreSQL makes the second wait and stores 111. So did a self-join, `WITH`, a `STABLE`
function and the `SELECT` of an upsert.

**Cause.** A write was taken to commute with later ones if it used no value of its target row. Values that arrived
through another scan had no check.

**Fix.** A write that reads any Nyala table besides its target rows, and that does not commit before it returns, uses
compare-and-set on the columns that it assigns. A deletion checks the row's version. That also covers a total that is
computed from another table. A version check for all of them was rejected: a stream of writes to other columns would
fail such a transaction every time.

**Cost.** In a transaction block, such a statement reads its rows, and an upsert from another Nyala table can now fail
with 40001 although it has no `WHERE`. Autocommit statements, and upserts from values or temporary tables, are
unchanged.

**Test.** `test_a_write_that_stems_from_a_read_does_not_overwrite_a_later_one` in `tests/sql/transaction/test_written_row_locks.py`.
