# A lost fence file let an evicted gateway serve a revoked privilege

**Found by.** The independent check of the limits that the journal and the manual admitted.

**Symptom.** A server started with a damaged `gateway-fence` file, beside one that had missed the fence, and before the master. A
revoked role read and wrote through the evicted gateway.

**Cause.** A damaged or missing file was read as "no fence".

**Fix.** The file is always written, and a server without it starts its replicas only after a master has sent the fence with the
registration. Refusing only the gateways, as proposed, is not enough: the vote of this server would elect the one that missed the
fence.

**Cost.** The first start after the upgrade needs a master, unless a gateway was ever evicted.

**Test.** `a_server_with_a_damaged_fence_file_does_not_vote_without_the_masters` in `tests/scenario/master/disk_evidence_test.cc`.
