# Before the finalization, a native handle writes to a retired table or column

**Found by** the independent check of the operator's tools.

**Symptom.** Every program ran 0.6.0, at cluster version 5. After a swap in separate statements, a handle's write was acknowledged and went to the retired table or column.

**Cause.** [The masters make the former owner of a name reject older writes](handle-writes-to-retired-table.md) when they apply the entry. A master of 0.5.0 would compute
another catalog, so that needs cluster version 6.

**Fix.** Before that version, the leading master appends a change to the gateway's request, which sets the former owner's SQL rules to their current value. Masters of both releases then raise its
`min_write_version`. The request has an `expected_position`, so the change cannot overwrite newer rules.

The first attempt skipped a table that the transaction also reloads, because its version must equal that of its staged table. Its writers followed to the new tablets unchecked.
So the staging request gets the change too.

A second entry would fail the open DDL transactions of all gateways, and leave a gap between the two. [Two cases remain](../upgrade/reused-names-before-finalization.md).

**Cost.** That of version 6: such DDL waits for the former owner's tablets, and their writers need the masters once. The entry has a copy of the rules.
A transaction that also reloads that table fails, without effect, if a leader of the other release comes between its two requests.

**Test.** `tests/compatibility/test_handles_before_finalization.py`.
