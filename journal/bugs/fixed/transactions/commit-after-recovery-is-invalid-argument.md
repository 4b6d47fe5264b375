# Commits failed with 22023 after `nyala recover`

**Found by.** The second independent check of the core in this release.

**Symptom.** Clients that stayed connected through a recovery got "an earlier attempt is unfinished".

**Cause.** The surviving replica had a prepare without its commit. The coordinator had finished that attempt, and the tablet took its next one for a protocol error.

**Fix.** The tablet answers `kUnavailable`, so the coordinator repeats its step until the resolver has ended the earlier attempt. Only the reply changes, and no replicated state.

**Cost.** Such a commit waits for the resolver.

**Test.** `a_commit_waits_for_an_earlier_attempt_whose_decision_was_discarded` in `tests/scenario/client/tablet_recovery_test.cc`.
