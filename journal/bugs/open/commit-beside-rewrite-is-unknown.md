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

**Cause.** Not traced: the logs have no line for that attempt. `resolve_execution` gives that error if an attempt had an ambiguous result, and its tablet was then deleted without a successor.
One candidate is an attempt that [entered the log before the reservation](limits-of-table-locks.md), on a replica that was deleted before it had learned the decision.

**Attempt.** Without faults, 10,012 such transactions beside 111 such rewrites had no unknown outcome. The broken link was not tried.

**Test.** None, because no schedule is known.
