# TRUNCATE and reload deletes another gateway's write

**Found by** the independent check of SQL suites.

**Symptom.** A row that another gateway committed between the reload and its `COMMIT` was lost.

**Cause.** The commit checked removed tablets only if the transaction had read them.

**Fix.** Every scan after a removal, of any table, becomes the time since which the removed tablets must be unchanged.
That first fix still deleted a write that was acknowledged between `TRUNCATE` and `COMMIT` if no scan followed, and failed every reload beside writers.
So a removal whose statement can return before the commit now takes a timestamp from the timestamp voters, which needs no tablet of its table. The commit
checks it if PostgreSQL would keep a waiting write: after a truncation, or if the name or the keys go to another table or range. A plain drop stays unchecked,
because it must work without the tablets, and the row is gone in PostgreSQL too. `TRUNCATE` also reserves its table, as a rewrite does, so that writers wait.
With both, `BEGIN; TRUNCATE; COMMIT` could no longer free a full disk, whose tablets do not vote. So both are skipped while the masters report a full server of the table.
A write that another server accepts meanwhile is then ordered before the removal, unless a scan follows.
[A later fix](swap-by-renames-strands-write.md) removed that exception, and the failures on empty tables and partitions below.

**Cost.** `TRUNCATE` in a block needs the old tablets, and conflicts with DDL on other gateways. It fails with 40001 if an empty table or a partition is written meanwhile, or after
3 s of idleness. A native write that waits for over 250 ms is sent again, and so [ended as `UNKNOWN`](reload-fails-native-writers.md). A drop that a query follows needs the tablets.

**Test.** `tests/sql/ddl/test_locks_between_gateways.py`.
