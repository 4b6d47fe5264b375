# Two restored voters accepted each other as proof

**Found by.** The independent check of the limits that the journal and the manual admitted.

**Symptom.** Both voters that had 99 rows were restored from images. The table then had 1 of 100 rows, without an error.

**Cause.** A response counted even if its sender was waiting, which keeps a cluster available after a power loss.

**Fix.** A response says whether its sender is [refuted](restored-sole-voter-loses-writes.md), and a refuted voter waits while
such voters are a majority. The proposal, that they do not respond at all, would have made two of five wait for each other
forever. After a reboot of both, no trace of the writes remains, as with a sole voter.

**Test.** `two_refuted_voters_of_three_wait_for_the_operator` and `two_refuted_voters_of_five_catch_up` in
`tests/scenario/master/disk_evidence_test.cc`.
