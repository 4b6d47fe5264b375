# A plain insert returned and counted its outdated rows

**Found by** the review of the promises.

**Symptom.** In a table with a version column, `INSERT ... RETURNING` returned the rows that the tablet skipped, and NULL for `old`. They were also in the count of an `INSERT` in a transaction, and of every `COPY`.

**Cause.** Such a statement was an upsert that read nothing, and only the commit of a single `INSERT` corrected the count.

**Fix.** With `RETURNING`, it runs as `ON CONFLICT DO UPDATE` of all columns, except that a key may repeat. Otherwise the gateway reads the keys' versions for the count, and sends the same operations as before.
It keeps the statement's own versions in a hash table, since a large `COPY` would otherwise reload its spilled rows for each batch.
The commit does not require that count, which [leaves one case open](../../open/count-precedes-higher-version.md).

**Cost.** In a block, a returned row can wait for another block, or give 40001, as with `ON CONFLICT`. Seconds for 500,000 rows, in three runs on saturated CPUs:

| Statement | Before | After |
|---|---|---|
| `INSERT` in autocommit | 0.49 to 0.51 | 0.36 to 0.53 |
| `INSERT` in a block | 0.45 to 0.57 | 1.24 to 1.41 |
| `COPY` | 0.44 to 0.55 | 1.30 to 1.66 |
| `INSERT ... RETURNING` | 0.64 to 0.81 | 2.20 to 2.38 |

Tables without a version column pay nothing.

**Test.** `test_a_plain_insert_counts_and_returns_only_the_applied_rows` and the three tests after it, in `tests/sql/write/test_version_column.py`.
