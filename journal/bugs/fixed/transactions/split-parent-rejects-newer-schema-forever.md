# A commit on a split tablet timed out after a schema change

**Found by.** The simulator, in one of about 5,000 seeds, before any fault.

**Cause.** A client had a table version that the split tablet never got. The tablet rejected each step as lagging, without naming its successors, so the client repeated the step until its timeout.

**Fix.** A split tablet names its successors instead. It has applied no command with that version, so the attempt has had no effect there.

**Test.** `a_split_tablet_names_its_successors_to_a_step_with_a_newer_schema_version` in `tests/scenario/client/transaction_test.cc`. The seed was not replayed with the fix.
