# The commits of independent clients can be stamped in reverse order (open)

**Found by.** Reading, during the fix of [snapshots that included later writes](bug-snapshot-includes-later-writes.md).

**Symptom.** Client A finishes a write to one tablet, and tells client B outside the database. B then writes to another tablet, whose
leader's clock is behind. A snapshot between the two timestamps shows B's write without A's. It must be a past timestamp, or one that was
being chosen during both writes. Every read that begins after A's acknowledgement sees A's write.

**Cause.** Time passes between the two leaders only in frames, heartbeats and the requests of one client or gateway.

**Why it is open.** Without a bound on clock error, B's leader can exceed A's timestamp only by asking a server that knows it. That means a
timestamp service, or a round to all servers for every commit. Neither was built. A commit wait would make the answer depend on the wall
clocks. A read of A's table by B establishes the order.

**Test.** `tests/known_bugs/test_independent_clients_commit_out_of_order.py`, an expected failure.
