# A snapshot included writes that began after it was taken

**Found by.** The independent check of clients' histories.

**Symptom.** With one clock 5 ms ahead, 584 of 1,000 transactions and cursors returned rows that were inserted after their snapshot, and 124
returned a row without its predecessor.

**Cause.** The snapshot is the greatest clock that answered, and no server learned it until a scan arrived. A write carried no lower bound
either.

**Fix.** `get_latest_snapshot` and row streams close the timestamp on all their tablets before they return. Other scans read every tablet at
once, which closes it anyway. The proposed `wait_until_safe` would have made every `REPEATABLE READ` transaction wait for the apply backlog
of unrelated tables, so the new method waits only for closure. Each write also carries the greatest commit or snapshot timestamp that its
client has seen, and a gateway's backends share that value. [Independent clients](independent-clients-commit-out-of-order.md) are not
ordered by it.

**Cost.** One more round trip for such a snapshot. It now waits for an election if a leader is silent, as the scan after it did before. So
the test that the snapshot does not wait for a paused leader now measures the first round of a scan, with the same bound.

**Test.** `tests/scenario/client/real_time_order_test.cc` and `tests/sql/transaction/test_clock_skew.py`. With its new check and skewed clocks, the simulator
failed 65 of 1,200 seeds before the fix.
