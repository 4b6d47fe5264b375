# A sequence repeats values after a timed-out ALTER SEQUENCE

**Found by** the independent check of DDL and migrations.

**Symptom.** `ALTER SEQUENCE ... MAXVALUE` ended with 40003. An `INSERT` that had waited for it got values that later ones got again.

**Cause.** The sequence's lock discards the blocks of the other gateways only, because a local lock protects the own one. The local abort after the cluster's commit released that lock and restored the block.

**Fix.** The gateway discards its own block before it sends the commit. A waiter then asks the masters, and finds either the lock or its release.
No other state has this asymmetry: after an unknown outcome, the own gateway's statements are checked against the commit's timestamp like those of any other.

**Cost.** A failed commit skips the rest of the block.

**Test.** `test_unknown_outcome_of_a_change_repeats_no_value` in `tests/sql/ddl/test_sequence_bounds.py`.
