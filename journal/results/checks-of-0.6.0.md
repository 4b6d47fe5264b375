# Checks of 0.6.0

All ran on one machine with 32 cores.

## The release's code

Its last change is 6eed196b. The machine's load average was between 50 and 115.

| Check | Result |
|---|---|
| 348 reproduction scripts of this and earlier releases | 347 pass. The other shows [an open bug](../bugs/open/write-ignores-returned-upsert.md) |
| 13 cases of operations | All pass. The one that needs 0.3.0 ran at 6edab513 |
| 19 cases of PostgreSQL's tools | 18 pass. An index lookup took just over the allowed 5 times its reference. That case passed at 6edab513 |
| 20,000 new simulator seeds from 961,000,000 | No loss or wrong answer. [Three end with an error](../bugs/open/untraced-errors-in-seeds.md) |
| A rolling upgrade from 58b4d697, with a rollback, partitions, consumers and both kinds of ingest | Passes |
| Two recorded histories, with 44,090 operations and 30 faults | No loss or wrong answer. One write had [an unknown outcome](../bugs/open/commit-beside-rewrite-is-unknown.md), which fails the check of availability |
| Two more at 75c18bcf, with 157,587 operations and 58 faults | The same |

These histories also have swaps and reloads beside writers, privileges and PostgreSQL ingest, but no Kafka ingest and no recovery.

## Sanitizers

`make sanitizer-test` at 16a4a89d, beside other work that kept the load average between 60 and 190.

| Part | Result |
|---|---|
| C++ tests under ASan and UBSan | All 1,899 pass |
| C++ tests under TSan | 1,785 of 1,787 pass, and none reports a race. Two scenarios of the masters reached the limit of 900 s. At a load of 50 they pass unchanged, in 217 and 337 s |
| SQL tests under ASan | 3,177 pass, and 4 of large transactions time out: `test_insert_of_unordered_keys`, and three of `test_cancelled_large_commit.py` |

The three had [a cause in the product](../bugs/fixed/transactions/slow-expression-extends-slice.md), and pass since its fix. `test_insert_of_unordered_keys` did not hang: with a longer timeout it passes in 867 s,
against 148 s in the release build, both on a loaded machine. Over 5 minutes went to the passes of its dry run, of which more rows need more. Under a sanitizer it now inserts a quarter of the rows, in 124 s.

The whole target has not run again, so it has never passed in one run.

In a run of `.ci/run` under the same load, `StoreClusteringTest` reached that limit at the lowest priority, and `RelayMemoryTest` [found a bug](../bugs/fixed/memory/machine-pause-disconnects-clients.md).

## Recorded histories

An independent checker, which is not in this repository, at 1cdb2a58 with seed 9301:

| Workloads | Operations | Faults | Result |
|---|---|---|---|
| Reads, writes, transactions, consumers, spills and migrations | 160,270 | 26 | No violation. 14 of 23 migrations committed |
| Table locks, row locks, leases and tombstones | 45,706 | 34 | No loss or wrong answer. One write had an unknown outcome while one server was paused and its table was truncated, which [remains open](../bugs/open/commit-beside-rewrite-is-unknown.md) |

With seed 9302 at c981bfad, beside the whole test suite, the first set had 44,109 operations and 13 faults, and no loss or wrong answer.
It failed its check of coverage: none of 11 migrations and no removal succeeded. A later checker traced the latter to its own timeout of 2 s in the queue of DDL. The second set was stopped.

## The rolling upgrade

The programs of 58b4d697 were replaced one at a time under checked load, rolled back, upgraded again and finalized. That passed with two seeds at 16a4a89d.
Later runs found an ungated call of the queue of DDL, and [a stall](../bugs/fixed/operations/closed-connections-stall-event-loop.md) that 0.5.0 has too. Both are fixed.

## The manual's contradictions

An independent reading of 0.5.0's manual listed sixteen.

| Subjects | Outcome |
|---|---|
| `ONLY`, Debezium deletions, resends after a truncation, moved tablets without masters, repeated imports | The product changed. The known issues have what remains |
| Snapshots before a truncation, caches at a failover, unique indexes, `tableoid`, the order of rowsets, an index's size | The imprecise sentence was corrected |
| A restart without memory, timeouts during splits, fairness on hot rows, full disks, skipped rows in `RETURNING` | The promises stand, and the known issues list these cases |
| A slow voter | The other page has a latency, and is now among the results. The promise says "delay no other tablet", so they still disagree by 13% to 26% of the p99 |
