# A long reload makes writes unknown

**Found by** the independent check of the fix that makes `TRUNCATE` exclude writers. That fix caused it.

**Symptom.** Without any fault, a SQL write that waited for longer than `nyala.commit_timeout` got 40003, or 58000 on several tablets. A native write ended as `UNKNOWN` if the reload committed between two of its attempts.

**Cause.** A write waited in the tablet's log. Its client could neither withdraw it nor, once the tablet was deleted, learn its outcome.

**Fix.** From the proposal of a reservation with DDL until the decision, the leader rejects such writes before the log, and the client repeats them. A resend that the tablet has a record of still passes.
That rejection extends a gateway's timeout, up to `lock_timeout`. An interrupted commit ends at its next rejection, without effect.

| Option | Result |
|---|---|
| Let an abort withdraw a waiting write | Not built. It changes what replicas compute, and does not help native writes |
| Archive the records of every client when a tablet is deleted | Not built. It does not help SQL writes |
| Extend the timeout also while the DDL is undecided | Rejected: that can last as long as the masters are down |

**Cost.** Waiting writes poll, and so resume up to 0.1 s late. A write that was already waiting for another transaction's key when the reservation came stays in the log, and [can still end as before](../../open/limits-of-table-locks.md).

**Test.** `tests/sql/ddl/test_waiting_writers.py`, and `test_write_after_truncate_survives`, which no longer accepts `UNKNOWN`.

A recorded history also had an unknown outcome for a native commit whose table was truncated while one server was paused. That [is still open](../../open/commit-beside-rewrite-is-unknown.md).
