# A backlog of writes cost a transaction its snapshot

**Found by.** The independent check under overload.

**Symptom.** 72000 in a `REPEATABLE READ` transaction, after a slow `UPDATE` with a large write behind it.

**Cause.** The limit on unapplied bytes refused the lease until the snapshot had left its window.

**Fix.** A lease ignores that limit, up to 65,536 unapplied proposals per tablet. The proposed reserved class would also have ignored a full
disk, and used up the rest of the WAL.

**Test.** `a_backlog_of_writes_does_not_delay_a_lease` in `tests/scenario/client/renewal_test.cc`.
