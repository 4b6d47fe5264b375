# Short DDL on another gateway starves migrations

**Found by** the recorded history, in which 1 of 34 migrations committed.

**Symptom.** Migrations failed with 40001, mostly "held a lock that DDL of another gateway needs". So did blocks that truncated different tables on two gateways.

**Cause.** Not the writers: without the history's other DDL, all 7 migrations of a run committed, and with it 1 of 10. Any entry with a definition fails every open DDL transaction on the other gateways,
because their catalogs must replay it first. Its author then waited 3 s for a transaction that could no longer commit. Any entry at all fails a commit between its staging and its decision.

**Fix.** The leading master queues the DDL transactions of the gateways, so they wait for each other as on one gateway. Those that change only tablets run together, and commit in turn.
The queue is only in memory, and the log position still decides. A transaction keeps its claim only while it works, and the priorities of the gateway's own lock apply. In the same workload, 4 of 4 migrations then committed.

| Option | Result |
|---|---|
| Replay unrelated entries beside an open transaction | Not built. A statement could resolve a name differently from its later replay, and the gateways would differ |
| Wait at most 3 s | Not built. No rewrite of a large table would commit |
| Let any open transaction keep its claim | Not built. A forgotten session would stop all DDL, and waits for local locks could form a cycle between gateways |
| Keep staged tables and aborts across unrelated entries | Not built. It changes the catalog's state machine, and helps only truncations |

**Cost.** Two more calls of the masters for each DDL transaction, and one for its release. DDL, `setval` included, waits for a migration on another gateway. An idle one delays it by 4 s instead of 3 s.
DDL of native clients does not wait, and still fails an open transaction with DDL.

**Test.** `tests/sql/ddl/test_ddl_queue.py`.

The independent review of the first version found these:

| Regression | Fix |
|---|---|
| A wait that ended with an error left its claim for 4 s, so retries with `lock_timeout` on alternating gateways never succeeded | The session withdraws the claim |
| A master of 0.5.0 does not answer the method, which cost each statement 6 s | The queue is used only after an upgrade is finalized. `tests/compatibility/test_ddl_queue_before_finalization.py` checks that |
| A commit kept its turn for 30 s while it waited for a reservation, whose owner waited for that turn | [It gives 40001 after 3 s](reloads-on-two-gateways-deadlock.md) |
