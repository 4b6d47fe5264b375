# Recovery of the masters as one explicit step

**Problem.** Recovered masters inferred the DDL that they had missed in every reconciliation pass, from whichever servers had reported so far. Each partial view needed a rule:
which tablet may be deleted already, which table must wait, and when a server no longer counts. Two losses remained, because no rule can know of
[a server whose registration was missed](../bugs/fixed/operations/missed-range-on-unknown-servers.md), and only a leader could describe
[a tablet that had lost its majority](../bugs/fixed/operations/missed-tablets-without-majority.md).

**Design.** The operator says when the view is complete. `nyala recover` then restarts the unlisted tablets that need it, waits for their leaders, and plans once, by
[permanent ID and storage generation](table-identity.md). Kudu's `master unsafe_rebuild` is the model. Nothing is deleted unless its leader says that DDL has closed it.

| Decision | Rejected | Reason |
|---|---|---|
| The highest generation *with rows*, or else the lowest | The highest | A staged rewrite has the highest generation before its commit, and rows only after it |
| A generation never replaces an open tablet | Trusting the generation | A restarted survivor may have taken writes since. The other rows become `recovered_N` |
| Restart first, adopt afterwards | Adopting from a follower's description | A follower may not have applied its closing or its last schema |
| The reconciler still raises the version of each unlisted tablet | Leaving them alone | A client with routes from the lost changes would write to rows that a later `TRUNCATE` was meant to remove |
| Missed splits are still adopted automatically | The explicit step | They change no row, and need no decision |
| Incomplete ranges stay on disk | Filling them with empty tablets | A late server can complete them. A listed table is not filled either |
| The end of the step is one server's `checked_next_id` | A new field | Masters of 0.6.0 apply that entry too, and the catalogs that they have finished count as finished |
| Failed servers must be started or decommissioned, unless they are a minority of each table's replicas and no tablet is left over | Only the repair grace period; or always | With the first, a test started a server and ran the command at once, and its table served without a range. With the second, one lost server of three cannot be decommissioned |
| Every older partitioned table waits | Only if a server has seen a later catalog version | The only such servers can be the unknown ones |

**Wrong guesses.** The estimate was 700 deleted lines for 400 new ones. The incremental rules are gone, but the plan's description and the command's output cost more than that saved.
`former_tablets` was to go too. It does not concern the masters' recovery: it keeps the old replicas of a server that has missed a rewrite, which only the reconciler can do in time.

**Cost.** A recovery has one more step, and partitioned tables are unavailable until then. Before cluster version 7, the tablets of a missed table stay on disk, because older masters cannot apply their adoption.

**Tests.** `tests/scenario/master/unlisted_tablet_test.cc`, `tests/process/cluster/test_recovered_catalog.py` and `test_unlisted_tablets.py`.
