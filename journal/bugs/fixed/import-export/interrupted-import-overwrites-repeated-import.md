# An interrupted import overwrote the rows of its repetition

**Found by.** The independent check of the operator's tools.

**Symptom.** An import of two files stalled on packet loss and was interrupted. Seconds after the repeated command had succeeded, the first
file's rows were back.

**Cause.** The kernel delivered the first process's request late, and the two sessions were unrelated.

**Fix.** The session of a file has an ID from the host name, the boot and the path, and starts its sequence numbers at the monotonic time. Its first write
to a tablet therefore fences the earlier session. Resetting the socket would not cover a request that a relay or a paused server holds.

**Cost.** Of two simultaneous imports of one file into one table from one machine, the earlier can fail.

**Test.** `tests/scenario/client/fencing_session_test.cc`.
