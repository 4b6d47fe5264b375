# `CONNECTION LIMIT` and `pg_terminate_backend` apply to one gateway

**Found by:** a reading of the code during the independent checks.

**Symptom:** A role with `CONNECTION LIMIT 1` got one connection on each gateway. `pg_terminate_backend` with the
process ID of another gateway's session returns false with a warning.

**Cause:** PostgreSQL keeps its sessions in one server's shared memory.

**Fix:** Each gateway reports its sessions per role with its polls of the DDL log, and the leading master keeps the counts in memory. A login
of a role with a limit reports itself and reads the other gateways' count in one request, so two logins cannot both miss each other.
The end of a session is reported up to a second late, so a refused login asks again for 2 s.
A review found sessions uncounted after a rename of their role, and during a blocked replay. The worker now refreshes the names after DDL,
and its reports of progress carry the counts too.

Logins must work while the masters are down, and then count only their own gateway, as they may in a new leading master's first second. Durable counts would
keep a role out for as long as a failed gateway stays away.

`pg_terminate_backend` is unchanged: a process ID names a process of one machine, as on a PostgreSQL primary with standbys. So is the
database's limit, which like `max_connections` protects one gateway.

**Cost:** One call to the masters per login of a role with a limit. A refusal takes 2 s, and so does such a login without masters.

**Test:** `tests/sql/security/test_connection_limit.py`, which replaces the opposite assertion of `test_each_gateway_manages_its_own_sessions`.
