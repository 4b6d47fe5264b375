# A pause of the whole machine disconnected clients as stalled

**Found by** `RelayMemoryTest`, which failed once under TSan at a load average of 190.

**Symptom.** The server closed the connection of a client that was sending as fast as it could.

**Cause.** While requests wait for memory, a client that sends nothing for 0.5 s is disconnected. One timer measured that, so a pause of both sides counted against the client.
The failed run has no log. The cause is inferred, and a forced pause gives the same symptom.

**Fix.** Five consecutive timers of 0.1 s measure it, so a pause uses up only one. `RelayMemoryTest` is unchanged.

**Cost.** A starved server disconnects a stalled client later.

**Test.** `keeps_a_sender_that_was_paused_together_with_the_server` in `src/io/network/socket_memory_test.cc`.
