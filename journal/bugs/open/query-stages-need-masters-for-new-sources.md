# A distributed query can need the masters

**Symptom.** While a majority of the masters is down, a query whose stages exchange more than 192 KiB can fail with a timeout. That needs a cluster so large that two of the
query's servers share no tablet.

**Cause.** A server fetches only from its Raft peers and from the servers that the masters list. It asks for that list when it first meets another address, and keeps it until it restarts.

**Possible fix.** Send the list with heartbeat responses when it changes.
