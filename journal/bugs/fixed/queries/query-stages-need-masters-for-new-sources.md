# A distributed query could need the masters

**Symptom:** while a majority of the masters was down, a query whose stages exchange more than 192 KiB timed out if two of its servers shared no tablet.

**Cause:** a server fetches only from its Raft peers and from the servers that the masters list. It asked for that list when it first met another address.

**Fix:** it also uses the list that heartbeat responses already carried for relays. That lacks a server that has just joined, and is empty after a restart
without masters. The query then fails with `kUnavailable` after the client's timeout, and the gateway computes the result from scans.

The first version failed at once, with `kUnsupported`, if one request for the list timed out. The simulator showed that a short outage then ended queries that a retry would have completed.

Storing the list on disk would spare that fallback after a restart, but needs a format, and still misses a new server.

**Tests:** the last two in `tests/scenario/client/query_test.cc`.
