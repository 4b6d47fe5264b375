# A server aborted when it was refused a thread or memory

**Found by.** The independent check of the operator's tools. Failed allocations were found by reading, and fixed in
0a4fe22.

**How it showed.** Idle SQL sessions used up `ulimit -u`, and the next INSERT aborted two of three tablet servers.
`std::bad_alloc` did the same.

**Cause.** The thread pools and the HTTP endpoint start threads on demand, and nothing caught the exception.

**Fix.** A server starts one thread of each pool before it serves, and a pool whose further thread cannot start uses
those that it has. A failed allocation waits in the new-handler, and after 10 s the program executes itself again.
Catching that exception per request would be unsound: Raft and the apply path allocate between changes that belong
together, whereas every promise survives a pause and a crash.

**Cost.** Up to seven more idle threads per server.

**Test.** `tests/process/cluster/test_resource_limits.py`.
