# A stale route to another cluster's server failed with PERMISSION_DENIED

**Symptom.** A server with other credentials had taken a tablet server's former address. Requests with the old route failed instead of reaching another replica.

**Cause.** The client took a rejected handshake for a verdict on its own credentials.

**Fix.** A denial that closes the connection counts as `UNAVAILABLE`, and makes the client call the masters. It is final only if they deny the client too,
and then also ends a timestamp fetch. A denial of one method, as for a read-only role, is final as before.

**Cost.** A client whose credentials were revoked gets a timeout, with the denial's message, while the masters are down.

**Test.** `tests/process/cluster/test_reused_address.py`.
