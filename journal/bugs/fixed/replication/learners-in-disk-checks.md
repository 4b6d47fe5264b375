# Disk checks mishandled learners

**Found by.** Reading the protocol, after one of 4,900 simulator seeds had left every replica of a tablet waiting. That seed was
not recorded.

**Symptom.** After a power loss of all machines, a tablet had no leader until `nyala trust-disk`. And a voter's image, with the
only other voter, overwrote entries that had committed after a promotion.

**Cause.** A learner can have the longest log, which the voters took as their vote floor, although it cannot campaign. With two
voters, one of them and a learner that it has promoted are a majority, but learners were not asked.

**Fix.** The log of a responder that takes itself for a learner sets no floor. That alone would lose an entry that a promoted
member acknowledged before it had its promotion, so a leader commits nothing below its last configuration. With fewer than three
voters, the learners must respond too.

Whether this was the lost seed cannot be shown. The simulator now trusts a disk only if its replicas wait for a server that no
longer exists, or a replica is damaged, so another such wait fails its seed.

**Cost.** A rebooted voter of one or two also waits for a learner that is down.

**Test.** `reboot_with_learner_ahead.txt`, `old_image_before_promotion.txt` and `commit_during_promotion.txt` in
`src/raft/testdata`.
