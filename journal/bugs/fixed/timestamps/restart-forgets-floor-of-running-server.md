# A crash of all processes reversed two commits

**Found by.** The independent check of a recorded history.

**How it showed.** An idle server's clock was 20 s slow. All processes were killed, and it started first, with the
masters. It committed 15 s below an acknowledged write.

**Cause.** Its floor was only in memory, and the masters [saved the
time](restart-forgets-clock-of-stopped-server.md) only while a server was silent.

**Fix.** They save it whenever another server has replicas.

**Cost.** Up to four small synced files a second on each master, also in an idle cluster.

**Test.** `an_idle_server_with_a_slow_clock_keeps_the_order_after_all_have_crashed` in
`tests/scenario/client/write_lease_test.cc`.
