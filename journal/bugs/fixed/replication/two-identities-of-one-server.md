# Two identities of one server were voters of one tablet

**Found by.** The simulator, with seeds 73046345 and 73057286 of a later build.

**Symptom.** Only one server ever lost its disk, and yet tablets stayed without a leader.

**Cause.** After two exchanges of a disk, one former identity is not marked as replaced. Placement used it beside the current one.
A repair promoted the current one as a fourth voter, and after the next exchange two of four remained.

**Fix.** Only the identity that reported last from an address gets replicas. A learner is not promoted beside a voter with its
address, and a failed voter with a successor is removed first.

**Test.** `two_identities_of_one_server_never_both_vote` and `no_tablet_is_placed_on_two_identities_of_one_server` in
`tests/scenario/master/repair_test.cc`. The seeds depend on timing that has changed.
