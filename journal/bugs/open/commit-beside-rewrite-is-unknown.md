# A native commit beside a rewrite can have an unknown outcome (open)

**Found by** a tester of the core, in two recorded histories.

**Symptom.** A transaction of one row got `OUTCOME_UNKNOWN` with "the table was dropped", beside a rewrite or a truncation. It had not applied.
In seed 5108 it began 0.2 s into the rewriting block, at about the time of that block's `UPDATE`, and failed after 0.8 s. The link between the block's gateway and one tablet server
was broken, and the tablet servers had been killed repeatedly until 6 s earlier. The client had no broken link.

SQL writes of one row got 40003 beside a swap of their table in three later histories, none of them traced:

| Seed | Faults | Write | Last error |
|---|---|---|---|
| 2415 | A broken link | Not atomic | The table was dropped |
| 10401 | A decommissioning and a reboot | Not atomic | `STALE_CATALOG` |
| 10402 | A rolling restart | A block | `SCHEMA_MISMATCH` |

**Cause.** `resolve_execution` gives that error if an attempt had an ambiguous result, and its tablet was then deleted without a successor. The logs have no line for those attempts, so two causes come from reading:

| The attempt | State |
|---|---|
| Waited for a reserved key when its tablet was closed. That needs no fault, and fits seed 5108: the block's `UPDATE` can reserve keys, for 0.7 s | [Fixed](../fixed/transactions/parked-write-is-deleted-with-tablet.md) |
| Was with a leader that paused, restarted or lost its connection until the other replicas were deleted. That fits the paused server of another history, and the restarts above | Open. Only the deleted tablet's records could tell. Those of producers are archived first, but not those of other writers |

**Test.** None for the second cause.
