# A large resend is unknown after its ranges got other bounds

**Found by.** The fourth independent check of the connectors.

**How it showed.** A producer wrote 3 MB to one range, which was then dropped and added again as two. The resend failed with `OUTCOME_UNKNOWN`. Nothing applied twice.

**Cause.** By reading: a tablet's rows are sent in parts of `max_tablet_write_bytes`, and outcomes are stored by part. Other bounds put the rows into other parts, which
the submission's fingerprint detects.

**Fix.** **Open**, and not attempted. The client would have to divide the rows again by the bounds of each removed tablet. A mistake there would confirm rows that were never stored.

**Test.** `tests/known_bugs/test_resend_across_other_bounds_is_unknown.py`.
