# Losing a home split a transaction whose participant had been down for minutes

**Found by.** The independent check of the fix of [dropping a lost table](../table-changes/dropped-lost-table-splits-transaction.md).

**Symptom.** A participant was down between its vote and the commit. Over 2 minutes later the home was lost, and its table dropped. The
participant returned and aborted, although a third table showed the commit.

**Cause.** That table had forgotten the commit as soon as the home had it, and then answered like a tablet that never committed.

**Fix.** The home's answer says whether it still keeps the commit for some participant, and the others keep theirs for as long. A closed
tablet does not wait, since its rows are gone and its deletion must not take a minute.

**Cost.** While a participant is down, each of the others asks the home every 2 s.

**Test.** `LostParticipantTest` in `tests/scenario/master/repair_test.cc`.
