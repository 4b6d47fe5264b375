# `CONNECTION LIMIT` and `pg_terminate_backend` apply to one gateway

**Found by:** a reading of the code during the independent checks.

**Symptom:** A role with `CONNECTION LIMIT 1` gets one connection on each gateway. `pg_terminate_backend` with the
process ID of another gateway's session returns false with a warning.

**Cause:** PostgreSQL keeps its sessions in one server's shared memory.

**Fix:** None: both behave as on a PostgreSQL primary with standbys, neither reports a false success, and no document
promised more. A limit for the cluster would need the masters at every login, which has to work while they are down.
`docs/gateways.md` now states the scope.

**Test:** `tests/sql/test_replay_sessions.py`, `test_each_gateway_manages_its_own_sessions`.
