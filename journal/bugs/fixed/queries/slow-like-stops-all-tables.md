# A slow LIKE stopped all tables

**Found by** the independent stress check. A pattern with 1,700 underscores on a text of 16 MB made
every table unavailable for a minute, also after it was cancelled.

**Cause.** Matching took text size times pattern size steps, without a cancellation check. A small
row program runs on the event loop.

**Fix.** After 64 failed attempts, a long part of a pattern is searched with the Shift-And
algorithm, at 64 pattern characters per step. Long literals use `memmem`. The gateway does not push
a pattern of more than 2,048 bytes that has a `_`. A separate thread pool, as proposed, would leave
the tablet stalled.

**Cost and limits.** A row program on a text of 16 MB still ran on the event loop, [until later](../sql-writes/inline-row-program-stops-other-tables.md). The C++ client
can still send a longer pattern. PostgreSQL's own matching stays quadratic, and delays only its
session.

**Test.** `test_long_like_patterns` in `tests/sql/pushdown/test_scan_plan_memory.py`, and
`src/exec/expression/like_pattern_test.cc`.
