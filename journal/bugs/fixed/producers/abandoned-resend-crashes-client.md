# A producer crashed after a resend across a truncation had ended

**Found by.** The simulator, in seeds 83002841, 83006747 and 83010097. [A
fix](resend-after-truncate-applies-again.md) caused it.

**How it showed.** SIGSEGV in the client.

**Cause.** The lookup of a write in removed tablets went on after the write had finished, and then used its queue.

**Fix.** Finishing a write ends its lookup.

**Cost.** None.

**Test.** `a_write_can_be_cancelled_during_its_lookup_in_a_removed_tablet` in `tests/scenario/client/truncation_faults_test.cc`, which crashes without the fix.
