# A commit failed if a tablet split during its first staging round

**Found by.** The simulator, in seed 810000147 at 7f2fcb07, without any fault.

**Symptom.** A commit failed after 5 ms with "staged rows were discarded after 300 s: expected_chunk_count=0 actual_chunk_count=1".

**Cause.** One tablet staged its chunk, and another rejected the round because it had split. The coordinator counts chunks only after a complete round.
Divided among the successors, the rows then needed no staging, so the first tablet got a prepare that denied its chunk.

**Fix.** A commit that has begun to stage stages all its chunks. A tablet ignores a chunk that it has already.

**Test.** `a_commit_succeeds_if_only_the_other_tablet_has_staged_a_chunk` in `tests/scenario/client/split_test.cc`.
