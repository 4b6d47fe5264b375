# One shared client per gateway

Every SQL session had its own client, with a TLS handshake and a connection to each server, its own pings and its own timestamp fetches.
950 new sessions cut one-row upserts from 25,000/s to 500/s, and a server paid a wakeup, a read and a write for every statement.

## Where to cut the client

| Design | For | Against |
|---|---|---|
| The whole `Client` in one process, behind a remote interface | One set of routes and timers | Every call of the interface needs an encoding, and the gateway uses about 25. Routing, retries and merging of all sessions run on one core. The process holds every commit's state, so its restart makes outcomes unknown. Not built |
| A relay of TCP streams | Small | One connection per session and server remains |
| **A multiplexer of calls** | New methods need no change. It holds no state that an outcome depends on, so its failure is a lost connection, which every protocol already handles. Encoding, decoding and merging stay on the session's core | Each session keeps its routes, and finds a new leader by itself |

The multiplexer answers two things itself. All sessions that wait for a timestamp share the next fetch, and all that ping a server share one ping.
Batching needs no message format: the calls of one loop iteration share one system call per server, and the server already groups the confirmation rounds, fetches, appends and syncs of one iteration.

Details that were not obvious:

- An error must keep its meaning. `kUnavailable` means no effect, so the multiplexer reports errors per call, and closes a session's channel with that code only if no other call of it went out on another connection.
- One connection now carries the bulk loads of all sessions, and is closed at 1 GiB of backlog. So large requests wait in the multiplexer, where small ones of other sessions pass them.
- Row streams have their own threads and connections.
- PostgreSQL signals sessions and workers at the same time at a shutdown, so the process drains for 3 s.
- A restarted multiplexer knows no server, and the masters may be down. A session names its servers in a fetch whose predecessor got no answer.
