# A change scan missed rows that a policy's subquery showed or hid

**Found by:** the independent check of suspected bugs.

**Symptom:** The role's copy differed from its view of the table, without an error.

**Cause, fix, cost and test:** Those of [the removed member](removed-member-reads-new-rows.md).
