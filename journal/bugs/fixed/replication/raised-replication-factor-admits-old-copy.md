# A higher replication factor admitted an old copy of the only voter

**Found by.** The check of suspected failures.

**Symptom.** The master stopped while the factor went from 2 to 1, so the catalog kept both voters. After a change to 3, an old copy of the remaining voter served at a new address without `nyala trust-disk`, and lacked 100 acknowledged rows.

**Cause.** The check of a possible copy took the present factor as a lower bound of the voters.

**Fix.** Raising the factor marks the memberships that had a surplus voter, and the check counts one voter less for those. It does the same for the other removals that may be unrecorded: a replaced
server, and a timestamp voter that is or was being decommissioned, or is one of four. The mark only makes a copy wait, so it needs no cluster version.

Always counting one voter less would have made every move of a directory wait with a factor of 2.

**Cost.** None in ordinary use.

**Test.** `a_copy_waits_after_an_unrecorded_removal_and_a_higher_factor` in `tests/scenario/master/disk_evidence_test.cc`.
