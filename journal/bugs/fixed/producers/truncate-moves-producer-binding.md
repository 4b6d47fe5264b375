# A truncation moved a producer's binding to the wrong tablet

**Found by.** The fourth independent check of the connectors.

**How it showed.** A table's ranges were added out of order, and it was truncated under a running producer. After a restart, other rows applied under the same sequence.

**Cause.** A sequence is bound on the bucket's tablet with the lowest ID. A binding with old routes followed that tablet's range, but a truncation numbers the new tablets by range.

**Fix.** A binding follows a successor only if that is the current binding tablet. Otherwise it is sent again, as after a range drop.

**Cost.** None.

**Test.** `a_binding_follows_a_truncation_of_ranges_that_were_added_out_of_order` in `tests/scenario/client/producer_test.cc`.
