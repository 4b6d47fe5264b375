# A refused copy made its original lose its identity at the next restart

**Found by.** The independent check of the [fix for cloned directories](cloned-directory-evicts-running-server.md).

**Symptom.** Two servers were added from copies of idle ones, and took new identities. After a restart of the cluster the originals
were refused too, and their tablets had no majority. The original of a copied master was refused in the same way.

**Cause.** Only the original refused the copy. Its peers stored the copy's claim, with the next incarnation and the copy's token, so
the original's own next incarnation had the wrong token.

**Fix.** A witness that still hears a process with the claimed ID neither accepts nor stores the claim, and is asked again. And
tablet servers no longer compare each other's tokens, because a peer that does not hear the original would still store the copy's.
The catalog compares them, and chooses one copy. A peer still refuses a disk behind a process that it has heard, by its WAL position.

Asking the former address first would have covered neither masters nor a copy that starts together with its original.

**Cost.** If a server restarts before its peers have noticed its end, its start takes up to 1 s longer.

**Test.** `a_rejected_copy_does_not_outdate_the_next_start_of_its_original`,
`a_copy_that_never_started_does_not_outdate_its_stopped_original` and `the_copy_of_a_running_master_takes_a_new_identity` in
`tests/scenario/master/disk_evidence_test.cc`.
