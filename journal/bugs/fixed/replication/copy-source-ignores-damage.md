# A copy's source never learned that its files had failed verification

**Found by.** An independent check, as a lead. It was reproduced on the simulator.

**Symptom.** A repair skipped a damaged replica, which then counted as healthy until it read those files or scrubbed them, up to a day later.

**Cause.** The target only tried another source.

**Fix.** The message that ends the copy reports the failure, and the source scrubs that tablet next. It does not discard the replica
on the report alone, since the damage may be on the target's disk. The test later showed a second gap: a source ignored the damage that it found
itself while it created the checkpoint. That now fails the replica, unless it is the only voter.

**Cost.** None.

**Test.** `tests/scenario/master/damaged_source_test.cc`.
