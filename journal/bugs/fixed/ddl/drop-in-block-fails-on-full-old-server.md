# A drop in a block fails on a full server of 0.5.0

**Found by** the independent review of [the check of every drop in a block](replaced-column-loses-later-write.md), which caused it.

**Symptom.** With a new gateway and a full tablet server of 0.5.0, `BEGIN; DROP TABLE t; COMMIT` gave 58000 after 30 s, and so did `DROP COLUMN`.

**Cause.** That server answers the reservation, so the commit needed its vote, which it cannot log.

**Fix.** Until an upgrade is finalized, such a commit asks the masters whether a tablet server is full. If so, the tablets count as not having answered, and only the analysis of names decides whether the drop is checked.
Never checking before the finalization was rejected: it would restore the loss for the whole upgrade.

**Cost.** One more call of the masters for such a commit before the finalization. That analysis [at first missed `search_path`](unchecked-drop-deletes-write-for-other-schema.md).

**Test.** `test_drop_in_block_needs_no_vote_while_a_server_is_full` in `tests/compatibility/test_drop_before_finalization.py`. The failure itself needs the programs of 0.5.0,
so the test shows that the commit collects no vote.
