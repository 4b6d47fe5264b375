# Limits of splits

**Found by:** reading the code while [designing splits](../../design/tablet-splits.md). Only the slow scans, the slow load and the lock were observed.

| Limit | Cause | Possible fix |
|---|---|---|
| A tablet serves nothing while a majority of its voters cannot create the successors, as on disks that filled up after the preparation | The closed parent must flush, and each successor writes a manifest | Let these writes use the reserved space |
| A split waits for staged chunks, for up to 5 minutes after each election if their client is gone | Their files are not divided | Filter the chunks when they are applied |
| A resend of over 1 MiB that a release before splits delivered has an unknown outcome after a split | Its fingerprint depends on the tablets' bounds | None planned |
| The first scans of a successor are slow: [859 ms instead of 32](../../design/tablet-splits.md#measurement) for 10 million rows, so probably over 1 s for larger tablets | They hash every inherited key once | Compute the blocks' filters in the background |
| `SET (tablets = N)` waits for the table's open transactions, and later statements wait behind it | It takes the lock of any `ALTER TABLE` | A weaker lock, and no new schema version |
| A transaction that truncates a small table loads into as few tablets, which are split after its commit | Staged tablets are not split | Stage the expanded layout if the transaction is large |
| The first bulk load of a small table takes [over 1 s longer](../../design/small-tables.md#measurement) | It waits for several rounds of splits | Create more than two successors at once |
| The tablet count cannot be lowered | No merge exists | |

It was suspected that the replicas of a parent could all move during the first of these stalls, after which no server would create the successors. They cannot: the masters change no membership of a tablet whose leader
reports that it has split. `tests/scenario/master/stalled_split_test.cc` keeps the disks full for 5 minutes beside three empty servers, and the split then completes.

A shorter timeout for staged chunks during a split was rejected by reading. A client renews them only while it calls its transaction, so an idle block and a dead client look alike, and the split would fail a transaction that commits today.

**Tests.** `known_bug_waits_for_the_staged_rows_of_a_dead_client` in `tests/scenario/client/split_test.cc`, and `known_bug_disks_that_fill_during_a_split_stop_its_tablet` in `tests/scenario/client/known_outages_test.cc`.
