# Named consumers of changes

**Problem.** A [change scan](change-scans.md) needs the history of its start. The window is 60 s, and a lease dies with its process.

| Decision | Rejected | Reason |
|---|---|---|
| A position is a lease that lasts for the retention | A longer `history_window` | A window retains every version. A lease retains one per cell, however much is written |
| The masters store positions with the table | A table of positions | It would need a name, privileges and a cleanup after `DROP TABLE`. It would have let a SQL transaction acknowledge atomically |
| A batch is repeated with the same end | Each attempt ends at the latest snapshot | A failed attempt may have applied a row that is deleted before the next one, whose net changes then have neither event |
| Each lease has a random ID | Two IDs per consumer, used in turn | A paused client could overwrite the lease that has since become the position |
| The record names a lease before it is taken | Take it, then record it | While one tablet is down, each failed attempt would leave a lease of a day on all the others |
| Tablets decide that a consumer is too old | The masters compare its position with a clock | Only a tablet knows what it has discarded, so no clock can cause a gap |

Opening and acknowledging a batch take three catalog entries and two log entries per tablet: 6 to 26 ms together with 4 tablets on a busy machine.
A client that fails between the acknowledgment and the release leaves one lease until its retention ends.

The first version retried a lost compare-and-set at once. Four clients that opened a batch together then replaced each other's pending lease until one gave up.
They now back off at random and read the record again.

In 300 simulator seeds, followers rebuilt the table from 1,237 batches, 97 of them older than the history window. Each copy matched the history.
