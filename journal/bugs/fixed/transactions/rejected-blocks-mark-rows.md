# Two blocks rejected each other's retries without end

**Found by.** One CI run of `test_pgbench_executes_a_script`, whose sum was 306.50 instead of 312.50.

**How it showed.** It looked like two lost transactions, or a stale aggregate view. It was neither. Of 44 repetitions that recorded pgbench's counters, two gave the same sum:
two clients had used all 1,000 tries in 180 s, after which pgbench still exits with 0. A third needed 1,782 retries, and two took 13 and 47 s with about a dozen.

**Cause.** An upsert takes no [mark](../../../../docs/internals/transactions.md#row-marks) and so never waits. A's retry upserted its row and then waited for B's priority. B marked the row,
which doomed A, and failed for A's previous mark. B's retry upserted, and A, though doomed, marked the row. The waits kept the two in this order.
Doubling the priority cannot help, because it delays marks and not the writes before them.

Reading the code gave two causes for the long waits. A rejection extended the priority of failed attempts whose owners had long since committed. It also gave several owners
priority for one key, so they waited for each other. Each wait aged the waiters' writes, and thereby doubled the next wait.

**Fix.** A block probes its earlier writes before it marks, and gets 40001 there if a mark rejects one. It has then shown nothing, so it needs no mark.
A commit ends the priority of all its owner's marks for good, and of several owners with priority one proceeds. A mark of values no longer waits 0.1 s for a blind write whose owner is itself waiting for that key.

Afterwards, 210 repetitions at a load average above 100 took at most 2.1 s and 22 retries. The changes were measured only together.

| Option | Why not |
|---|---|
| Check the marked keys in the mark's own commit | It is free, but misses blocks that upsert one row and mark another in opposite orders |
| Check all written keys in that commit | A tablet adds its marks at its vote, whatever the other tablets vote |
| Probe before every mark | It doubles the commits of a block without contention |
| Delay the 40001 until the other block ends | An idle block would delay an error by up to 10 s |

**Limits.** A probe covers a block's first 64 statements and 16 KiB of keys. Later writes are checked only by the commit. Each wait, abort or pause enables probes for the next 64 marks, which bounds their cost in a long block.
A first version probed only once after a pause, and missed an upsert whose check a later read enabled.

**Test.** `test_alternating_retries_do_not_livelock` in `tests/sql/transaction/test_row_marks.py`, whose ten cases failed before, and three tests of probes and priorities in `tests/scenario/client/transaction_test.cc`.
