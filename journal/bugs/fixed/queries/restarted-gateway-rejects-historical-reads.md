# A restarted gateway rejected historical reads of unchanged tables

**Found by:** [the history checker](../../../results/checks-of-0.5.0.md), with seed 50503.

**Symptom:** After its start, a gateway failed reads at some earlier timestamps with 72000, for tables that no DDL had changed.

**Cause:** A starting gateway skipped runs of DDL that together change nothing, such as the checker's alternating `GRANT` and `REVOKE`.
It learns what an entry changed only by applying it, so at a timestamp inside such a run it counted everything as changed.

**Fix:** Gateways skip no entry. They start from a checkpoint of the catalog, which includes the changes of every earlier entry.
Only backups still omit redundant runs.

| Other option | Why not |
|---|---|
| The gateway that marks a run sends its changes | They are hashes of that gateway's OIDs, which a replay does not reproduce |
| Skip only runs older than every `history_window` | A lease keeps a snapshot for longer, and the masters do not know the leases |

**Test:** `test_a_restarted_gateway_reads_between_statements_that_cancel_out` in `tests/sql/read/test_historical_catalog.py`.
