# Thousands of busy sessions stall a gateway

With `max_connections = 5100`, 5,000 pgbench sessions that upsert one row at a time fell to no commits within 25 s, and got unknown outcomes.
The gateway, three tablet servers and pgbench shared 6 cores with other work. 900 sessions, which the default limit allows, kept 11,500 commits/s there.

Each waiting session wakes for timers, pings and progress queries, so latency costs CPU. [The design entry](../../design/shared-client.md#what-remains) has the
profile, one failed attempt and the next steps. Until then, use a connection pool or more gateways.
