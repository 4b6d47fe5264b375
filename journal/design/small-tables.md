# Small tables

**Problem.** A table without `tablets` got two tablets per server, so 1,000 of them on 6 servers made 36,000 replicas. But a table that starts with one tablet must not load or scan slowly
once it grows. Two things prevented that: staged chunks block a split, so one `COPY` would fill one tablet, and successors stay on their parent's servers while the total counts look even.

| Question | Chosen | Rejected |
|---|---|---|
| Which tables start small | Those created while 16 others have the default count and few rows. That is at most 96 nearly empty replicas per server | All: every first bulk load would wait for splits, as measured below, and a cluster with few tables gains nothing |
| How it grows | To the default count at once, while it has at most 8 MiB | One halving per 32 MiB: a load would use few servers for its first gigabytes, and rewrite its rows in every round |
| Who notices a load | The client, and the masters as a fallback | Only the masters: statistics are 2 s old, and omit staged chunks |
| The first count | The lowest whose doublings give no server 12.5% more than its share of leaders: 1 on 3 or 6 servers, 5 on 60 | Always 1: with 128 tablets on 60 servers, some would lead 41% more |
| Spreading | Moves and leader changes per table, up to the bounds that balancing keeps | A lower tolerance for the total counts would not choose this table's replicas, and would move others |

By that rule, the 1,000 tables make 3,528 replicas.

## Measurement

`bench/experiments/small_table_loads.py 2000000`: 6 servers on one machine with three runnable threads per core, default and small tables alternately. Each result was checked.

| `COPY` of 2 million rows, in seconds | Default table | Small table |
|---|---|---|
| First version | 1.50, 1.53, 1.42 | 5.28, 4.20, 3.54 |
| No balancing of tablets with a planned split, and a pass every 20 ms while a master lacks the plan | 1.56, 1.57, 1.40 | 2.64, 2.98, 2.89 |

The two changes were not measured separately. A `sum` right after the load took 5 to 16 ms on the default tables, and 6 to 9 ms on the small ones.

So the first load of a small table still takes 1.1 to 1.5 s longer. It waits for four rounds of splits, each with three catalog entries, a fence and an election.
Splitting an empty tablet into all its successors in one round would remove most of that.
