# A cancelled dry run blocked its table

**Found by.** The work on the fix for [slow dry runs](slow-dry-run-never-commits.md), as its limit.

**How it showed.** A `COMMIT` of two appends to each of 150,000 texts of 4 KiB ended at its `statement_timeout`. Queries of its table then timed out
until the dry run had finished. Other tables were not affected.

**Cause.** The abort is a log entry behind the prepare, and a tablet applies entries in order.

**Fix.** Between two slices of a long dry run, a replica reads the committed entries behind the prepare. If it finds the abort, it votes no at once.

Another replica may have finished with either vote, and a write that only a yes parks gets another timestamp. So `AbortSearch` gives up at the first
entry whose effect could depend on the vote. That is rare: a staged transaction with checked rows reserves all keys before its prepare, a no leaves that
reservation, and so younger work is parked or refused after either vote. The log and the saved state are unchanged.

| Rejected | Reason |
|---|---|
| Log the start of the dry run and its result as two entries | It changes the log's format and the recovery of transactions |
| Skip whenever an abort follows | Replicas would give a write in between different timestamps |
| Refuse writes from the proposal of a prepare on | The reservation already makes them independent of the vote |

**Second fix.** That left three cases: a transaction on one tablet, a client that has died, and any entry at which the search gave up.
[Holding rejected work](../../../design/held-rejections.md) ends all three, and replaces the classification of entries.

**Limit.** A commit of one tablet with under 1 MiB and 10,000 rows is still decided by its one entry.

**Cost.** Entries behind a long dry run are read from the WAL once more.

**Tests.** `tests/sql/transaction/test_cancelled_large_commit.py`. `src/tablet/apply/abort_search_test.cc` compares every other result of a replica that skips with one that
finishes, on 5,000 random logs.
