# A cluster with a stuck split reported no problem

**Found by:** the independent review of splits.

**Symptom:** A table timed out for good, while `nyala status` showed "0 unavailable".

**Cause:** The health covers the listed tablets. A parent that its split has closed still has a leader and all its replicas.

**Fix:** The status lists a critical problem once a live replica has reported the split for 20 s, and the successors have not replaced it.
Counting every closed parent as unavailable was rejected: each ordinary split would raise an alert.

**Cost:** None. A new leading master starts the 20 s again.

**Test:** `SplitTest.the_status_lists_a_split_that_does_not_end`.
