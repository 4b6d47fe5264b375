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
