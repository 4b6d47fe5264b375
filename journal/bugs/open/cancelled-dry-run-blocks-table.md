# A cancelled dry run blocked its table

**Found by.** The author of the fix for [slow dry runs](../fixed/transactions/slow-dry-run-never-commits.md), as its limit.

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

**What remains.** The dry run still finishes in these cases.

- A transaction on a single tablet is decided by its one entry. Its cancellation gives `OUTCOME_UNKNOWN`, and it goes on to commit.
- The client has died. Only the recovery may then abort, and that needs the vote, which an earlier leader may have sent.
- The search gives up: at a schema change, other prepared work, an older transaction, or a write that no reservation delays, as behind a transaction too small to be staged.

**Cost.** Entries behind a long dry run are read from the WAL once more.

**Tests.** `tests/sql/transaction/test_cancelled_large_commit.py`. `src/tablet/apply/abort_search_test.cc` compares every other result of a replica that skips with one that
finishes, on 5,000 random logs (300,000 in one run). `tests/known_bugs/test_abandoned_dry_run_blocks_table.py` has the first two remaining cases.
