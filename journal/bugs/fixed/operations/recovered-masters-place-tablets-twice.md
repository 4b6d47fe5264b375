# Recovered masters placed tablets a second time

**Found by.** The independent check of the operator's tools.

**How it showed.** The survivor had a `TRUNCATE`, but not the later placement of its tablets. After the recovery, over half of the rows were gone.

**Cause.** It placed the same IDs on other servers, and deleted the replicas with the rows as those of removed members.

**Fix.** A placement adopts the memberships that servers report. A range that was unplaced at the recovery waits until each of its
tablets is reported, or every tablet server is live. Giving such a range new IDs, as first tried, avoided two groups but lost all its rows.

That [still placed a tablet twice](recovered-masters-place-tablet-twice.md) if all its servers were down and unknown to the survivor.

**Cost.** Such a range can wait for a dead server until that is decommissioned.

**Test.** `tablets_whose_placement_was_missed_keep_their_rows` in `tests/scenario/master/recovered_catalog_test.cc`.
