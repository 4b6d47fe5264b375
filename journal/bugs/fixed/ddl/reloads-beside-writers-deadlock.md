# Two reloads and two writers deadlocked without end

**Found by** the independent check of the core. The reservations of 0.6.0 caused it.

**Symptom.** Blocks on two gateways truncated two tables in opposite order, beside one `INSERT` on each gateway. All four sessions hung, and neither table took a write.

**Cause.** Each write kept its local lock while it waited for the other gateway's reservation. Each second `TRUNCATE` waited for that lock, which counted as work and so renewed its first reservation.
PostgreSQL's deadlock detector saw only half of the cycle.

**Fix.** A write that waits for a reservation records that in its gateway's shared memory. While one does, a wait for a lock counts as idle, so the reservation lapses after 3 s. The writes then proceed, and a reload whose table they changed gets 40001.

| Rejected on paper | Reason |
|---|---|
| Count every wait for a lock as idle | A reload that waits for a long query would lose its reservation, and fail beside any writer |
| Limit the write's wait | Writes would fail beside a long reload, as [they did before](long-reload-makes-writes-unknown.md) |
| Follow the chain of blockers | The renewing thread cannot use PostgreSQL's lock manager |

**Cost.** Both reloads can fail, where PostgreSQL fails one. So can one that waits 3 s for a lock while an unrelated write of its gateway waits for another reload.

**Test.** `test_opposite_reloads_beside_writers_do_not_deadlock` in `tests/sql/ddl/test_writer_locks.py`.
