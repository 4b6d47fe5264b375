# Watching and draining gateways

**Problem.** `pg_stat_activity` shows one gateway. The console had only the latency of single scan requests, 14 to 32 ms beside queries of 1.8 s.
A gateway had no health page, could not run in the foreground, and its stop failed every open transaction.

None of the rejected options was built.

## Statements of all gateways

| Option | Result |
|---|---|
| Each gateway queries the others through SQL | It would need a superuser's password for them, and one hung gateway would delay the list |
| An RPC server in each gateway | Current lists, but another port to secure |
| **The report that gateways already send each second** | No new connection. The list and a cancellation lag by a second, and need the leading master |

An ID is a hash of the gateway, the process and the statement's start. The gateway compares it again just before it signals the process, so a late
cancellation hits the session's next statement only if that begins between those two steps.

Latency is a histogram of atomic counters in shared memory: two clock reads and two additions per statement. The status worker moves them into a registry, and
serves that with the servers' HTTP endpoint.

## Draining

PostgreSQL's smart shutdown waits for idle sessions, which a pool never closes. Terminating the idle ones can hit a statement that has just begun, and
`idle_session_timeout` reaches a session only after its next statement. So a session closes itself before it starts new work, and the status worker
stops the postmaster once no session is busy.

## Not built

A running statement's cost on the tablet servers, statistics per statement text, and limits per role.
