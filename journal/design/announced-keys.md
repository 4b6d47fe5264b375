# Blind updates without marks

**Problem.** Since the [row marks](../bugs/fixed/transactions/rolled-back-write-shows-earlier-value.md), a blind `UPDATE` in a block waited for a durable commit before its read.
That was half of a block on a hot row, and 31 commits for a million rows.

Such a mark has two effects. It rejects an earlier, uncommitted deletion, and it makes the update take turns with those that read values. Both other parties have a durable mark of their own.
So the update only has to learn whether one exists.

| Option | Verdict |
|---|---|
| Take the row counts from the mark's outcomes, and omit the read | The durable entry remains. The outcomes also miss an unchecked commit that has voted earlier and commits later |
| Return before the mark is durable | An election could lose it, which brings the wrong answer back |
| A separate request for the marks | It needs a confirmation of the leader, and so costs as much as the read |
| The row's hidden lock timestamp | It is exact and versioned, but a transaction's own lock would fail its checks |
| **Every read returns 64 bits of announced keys** | Built. It adds one byte to a response of a tablet without announcements |

Details that were not obvious:

- A deletion can commit between the choice of a snapshot and the response. So a snapshot below the last release gets all bits.
- Announcements are separate from the marks, which are evicted. A rolled-back deletion stays announced until its session's next commit with marks on that tablet, or else forever.
  That costs the updates of 1/64 of the tablet's keys per deleted key their former price.
- A commit with an unknown outcome could execute late, and end the announcement of its session's next transaction. The session therefore takes a new owner ID.

**Cost.** The first update that reads values after a quiet minute no longer waits for the open blind updates of its row. Those get 40001.

**Unchanged.** Inserts, deletions and updates that read values still mark their keys. An insert's mark must also reject upserts, which announce nothing.

## Measurements

`bench/experiments/transaction_costs.py`, in ms, in two alternating runs at a load average of 104. The newer build also had other changes.

| Block | fdebf22f | After |
|---|---|---|
| An increment of one row, median | 8.0, 8.0 | 4.0, 3.9 |
| The same in 4 sessions | 14.8, 15.0 | 6.3, 7.2 |
| The same with `RETURNING` | 23.8, 23.9 | 25.4, 22.8 |
| `SET value = 2` of a million rows | 2,561, 2,610 | 2,613, 2,446 |
| An increment of a million rows | 2,958, 2,575 | 2,283, 2,085 |
| `INSERT` of a million rows | 1,441, 1,251 | 1,378, 1,418 |

Stalls kept the first run's rates near the old ones: 105 and 307 commits/s against 105 and 266. The second run had 229 and 511 against 119 and 270.

A wrong guess: marks were at most a fifth of a large update. Of the statement's remaining CPU time, 84% is in the backend, mostly for hashing, sorting and copying the keys and rows.
