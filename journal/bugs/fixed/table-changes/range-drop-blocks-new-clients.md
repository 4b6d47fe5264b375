# A waiting range drop blocked clients without routes

**Found by:** the work on [range changes during an outage](added-range-blocks-available-tablets.md).

**Symptom:** A range was dropped while its tablet was down. A new client got `UNAVAILABLE` for the whole table, while
clients with cached routes used the other ranges. In 0.3.0 both failed.

**Cause:** The table's earliest snapshot is final only once the removed tablets are fenced, since they may still commit
writes. A scan with routes that omit them could silently lack those rows, so clients refuse such routes.

**Fix:** Until the fence, the masters keep the definition and the routes from before the drop. A client that opens the
table by name takes them after 5 s or half of its timeout, and a gateway without a cached table takes them at once. Both are then in the state of a
client that came before the drop: the other ranges work, and a read that includes the dropped range waits for it. A refresh of routes never takes them,
because its caller concludes from the result that a range does not exist.

The first test of this bug expected a whole scan to omit the range at once. That would be wrong: the tablet may only be cut off,
and still serve its rows to others afterwards.

That fix discarded the old routes if the table was truncated or altered while the drop waited, and new clients waited as before.
Keeping the routes would give them a definition that is older than committed DDL. Sending the new definition to the tablets would need a
schema version between two that are in use. The masters now refuse such a change with `UNAVAILABLE`, which clients retry until their timeout.
The leader checks that before it proposes the change, so one that is proposed during the drop's own Raft commit still passes.
A review showed that a range change in a transaction with writes discarded the routes too. It now waits as well.

**Cost:** A second copy of the table's record until the fence. Until then the table can only be dropped, or have its ranges changed without a write.

**Test:** `test_clients_without_routes_use_the_other_ranges` and `test_other_changes_wait_for_the_range_drop` in
`tests/sql/ddl/test_range_changes_during_outage.py`.
