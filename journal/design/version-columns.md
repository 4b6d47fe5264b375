# Version columns and tombstones

**Problem.** A guarded upsert protects only a live row, and only if every writer remembers the guard. A late upsert revived a deleted row, and `COPY` and `nyala import` had no guard at all.

| Decision | Rejected | Reason |
|---|---|---|
| The tablet enforces the option, with the comparison of the guards | Clients add guards | Increments and row programs compute the version on the tablet, and any other client could omit the guard |
| A tombstone is the deleted row, whose deletion flag holds its expiry | A map of keys beside the rowsets | The row already has its version, a key index, undo, flushes, copies and splits. Scans already hide it. No file format changed |
| A write compares the expiry with its own timestamp, and a merge purges only expired rows | A tombstone lasts until a merge | Replicas merge at different times |
| A transaction executes with the expiry at its prepare | At its commit timestamp | The vote would have checked other outcomes than the execution gives. The work therefore saves its prepare time, which also holds back the purge |
| A tie goes to the later write, but never revives a deleted row | A tie is skipped | `UPDATE ... SET note = 'x', version = version` must apply, and a replayed upsert must not undo the `DELETE` that followed it |
| A plain `INSERT` or `COPY` is an upsert that reads nothing | Predict its count in a transaction | Such writes commute, so writers of a hot key need not conflict. The count then included skipped rows, so it now [stems from a read](../bugs/fixed/sql-writes/plain-insert-reports-outdated-rows.md) that the commit does not require |
| An update of a key is refused | Delete and insert | With `SET id = id + 1`, the statement's own tombstones would discard rows |

The share of a rowset's tombstones that has expired is interpolated from the bounds of the flag column. Counting all of them would merge the same rowset forever.

## What failed

The first version changed a deleted row's version without its last-write timestamp. A flush finds the rows of a delta by that timestamp, so the
new version was lost once the page was read again. The simulator found diverged replicas or revived rows in 18 of 207 seeds, and in none of 400 after the fix.
No SQL or Python test saw it, because they never reload a page.

A skipped upsert counted as the lock of an existing row, so a transaction that met a tombstone and then read the table failed with 40001. Random statements against a model found that.

A review found four places in the gateway that still assumed that an insert applies and replaces nothing, or that an absent row has no state:

- In autocommit, `ON CONFLICT DO NOTHING` took an outdated row for inserted, and dropped a newer row of the same key and statement.
- Under `REPEATABLE READ`, `INSERT` and `COPY` replaced a row that had been written since the snapshot.
- The cached result of a transaction's writes to a key outlived a concurrent tombstone.
- Through a view or a partition, an insert reset the columns that the role could not update.

## Results

Wall time in ms, the range of three runs, which alternated between the tables. Three local tablet servers, 4 tablets, 4 columns, random keys, on a virtual machine with 32 busy cores. The table without
the option uses a guard for upserts, and none for import.

| Operation | 100 rows, without | With | 500,000 rows, without | With |
|---|---|---|---|---|
| Python `upsert` | 7.6 to 11.6 | 11.7 to 12.4 | 141 to 176 | 171 to 228 |
| Python `delete` | 3.4 to 7.4 | 7.2 to 8.1 | 145 to 200 | 157 to 203 |
| `INSERT`, autocommit | 11.6 to 20.2 | 5.9 to 16.0 | 453 to 505 | 267 to 345 |
| `INSERT` in a transaction block | 31.5 to 34.5 | 11.9 to 20.5 | 1,690 to 1,973 | 322 to 433 |
| `COPY` over existing keys | Fails | 6.4 to 16.1 | Fails | 331 to 343 |
| `nyala import` | 152 to 189 | 144 to 221 | 364 to 440 | 367 to 451 |

A table without the option pays one branch per written row. In `write_and_scan/dense_newest`, a guarded upsert took 504, 642, 613 and 589 ns before, and 513, 488 and 582 ns after,
so the machine's noise hides any difference.

## Not done

- A tombstone keeps all values of its row. A merge could drop them, but its replay of a reinsertion copies only the cells that differ from those values.
- `pg_dump` omitted tombstones in 0.5.0. They now [follow the rows](../bugs/fixed/backup/dump-omits-tombstones.md).
- The option cannot be added to an existing table. Copy the rows to a new one.
