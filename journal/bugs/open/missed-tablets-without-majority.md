# Missed tablets that lose their majority cannot be recovered

**Found by** the review of [the guard for missed ranges](../fixed/operations/table-serves-without-missed-range.md).

**Symptom.** Two of three machines are lost, each with a master and a tablet server. The surviving master has missed a rewrite or a truncation, and the surviving server has the table's new tablets.
`nyala recover` prints "no replica survives" and advises dropping the table, which deletes those tablets. If the master has missed a range, the command omits its tablets, and the table then serves without them.

**Cause.** Only a leader describes a tablet as open, the masters adopt only open tablets, and `nyala recover` restarts only listed ones.

**Options.** None was built. The successors of a missed split are adopted without a leader (`needs_recovery`), because a split changes no row.
A follower of another missed tablet may not have applied its closing, so adopting it can restore truncated rows, or select the earlier of two rewrites.
A fix would let `nyala recover` fence and restart the unlisted tablets, and adopt them as `recovered_N`.

**Workaround.** None but a backup.

**Test.** `tests/known_bugs/test_missed_ddl_with_lost_majority.py`.
