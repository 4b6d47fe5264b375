# Recovered masters kept a voter that they did not know

**Found by.** The independent check of the core.

**How it showed.** A server whose registration the survivor had missed was lost. It stayed a fourth voter, and one more failure stopped its tablets.

**Cause.** All unknown servers shared one record with ID 0, so the masters kept asking for the removal of member 0.

**Fix.** Each has its own record.

**Cost.** None.

**Test.** `a_dead_voter_that_the_survivor_never_knew_is_removed` in `tests/scenario/master/recovered_catalog_test.cc`.
