# Closed connections stalled the event loop of a server without credentials

**Found by** the review of the fixes to locks, in a rolling upgrade under load.

**Symptom.** A restarted tablet server used a whole core for minutes, and its requests timed out.

**Cause.** Such a server asks the kernel which user owns each client's socket. If netlink had no answer, it read `/proc/net/tcp`, which took 40 ms with 8,000 sockets.
That is meant for sandboxes without netlink, but a closed connection has no answer either. So peers timed out and reconnected faster than the server rejected their former connections.

**Fix.** Once netlink has answered a query, the file is never read. Its error code could not decide that, since it is the same for both causes.

**Cost.** None.

**Test.** `src/io/security/local_users_test.cc`.
