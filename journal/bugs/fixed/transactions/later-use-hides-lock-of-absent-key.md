# A later use of a key hid its lock

**Found by.** The independent check of a recorded history.

**How it showed.** A transaction read twice under a rolled-back insert, and another held that key in between. After a
third use of the key, it committed a wrong total.

**Cause.** A tablet keeps only the last use of an absent key, and a repair of false conflicts ignored it if it followed
the reads. No release has that repair.

**Fix.** That part is undone.

**Cost.** A later use alone gives 40001. That case moved to `tests/known_bugs/test_differences_from_postgresql.py`.

**Test.** `test_a_later_lock_does_not_hide_a_rolled_back_conflict` in `tests/sql/transaction/test_rolled_back_locks.py`.
