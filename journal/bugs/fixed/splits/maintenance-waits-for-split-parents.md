# `nyala server maintenance` waited for split tablets

**Found by.** The independent checks of histories and of operations.

**Symptom.** For two minutes after a split, the command waited in a healthy cluster, and `nyala status` showed more leaders than tablets.

**Cause.** The status counted the leaders of retained parents, which nothing moves.

**Fix.** It omits dropped tablets and planned successors.

**Cost.** A parent's leader stops with its server. A client with an old route then waits for its election, or asks the masters.

**Test.** `the_status_counts_no_leader_of_a_retained_parent` in `tests/scenario/client/split_test.cc`.
