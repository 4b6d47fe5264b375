# A transaction that restarts a sequence can repeat values of other gateways (open)

**Found by:** the work on [restarted sequences](bug-sequence-restart-repeats-values.md).

**Symptom:** `BEGIN; setval(100); nextval` returned 101. Before its commit, another gateway returned 1 to 150. In PostgreSQL
the second session would get 102 and above, or wait after `ALTER SEQUENCE ... RESTART`.

**Cause:** A restart is transactional, and its lock excludes only the sessions of its own gateway. The result is that of
PostgreSQL if the other calls had come before `setval`.

**Not fixed:** It needs a lock on all gateways before the commit, which no DDL has. No code was tried. Refusing the commit
if the two counters' blocks overlap would refuse nearly every `TRUNCATE ... RESTART IDENTITY; INSERT`, because the masters
do not know which reserved values were returned, or when. Committing the restart before the first `nextval` avoids it.

**Test:** `tests/known_bugs/test_uncommitted_restart_repeats_values.py`.
