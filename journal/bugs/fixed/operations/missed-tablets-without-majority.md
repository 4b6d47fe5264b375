# Missed tablets that lose their majority cannot be recovered

**Found by** the review of [the guard for missed ranges](table-serves-without-missed-range.md).

**Symptom.** Two of three machines are lost, each with a master and a tablet server. The surviving master has missed a rewrite or a truncation, and the surviving server has the table's new tablets.
`nyala recover` prints "no replica survives" and advises dropping the table, which deletes those tablets. If the master has missed a range, the command omits its tablets, and the table then serves without them.

**Cause.** Only a leader describes a tablet as open, the masters adopt only open tablets, and `nyala recover` restarts only listed ones.

**Fix.** [Recovery is one explicit step](../../../design/explicit-recovery.md). It restarts unlisted tablets like listed ones, and adopts them once their leaders have described them.

**Test.** `tests/process/cluster/test_unlisted_tablets.py`.
