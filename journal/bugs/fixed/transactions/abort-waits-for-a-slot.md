# The abort of a dry run waited for a slot of long work

**Found by** `test_table_is_available_after_the_client_of_a_dry_run_dies[40]`, which began to fail in half of its runs on a busy machine.

**Symptom.** After the client of a commit over 40 tablets died during its dry run, scans of the table timed out.

**Cause.** A tablet needed a slot of `LongWorkScheduler` even to skip an aborted dry run. If other participants held all slots, the home could not apply its abort, and so did not send it to them until their dry runs had ended.
The home used to get a slot, presumably because its prepare is first. Which change altered that order was not traced.

**Fix.** A tablet whose `AbortSearch` has found the abort applies it without a slot, and without permission for staged work.

**Test.** `test_dry_run_without_a_slot_ends_after_its_client_dies`.
