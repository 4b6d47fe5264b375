# Views in the hard cases

**Problem.** At full size, any build, margin load or drop costs hundreds of milliseconds, and the p99's target is 60. A scan with a [view](client-views.md) must therefore wait only for its round.
The table below comes from the benchmark's queries and the code, not from a run. A gateway gets 3 or 333 dashboard queries a second, and their windows pass 12,500 rows a second.

| Case | What happened | Now |
|---|---|---|
| `status_board` once a second; `top_customers` every 6 s, with gaps of 30 s | Only a scan moved a bound or loaded ahead, by 1.3 to 4 s. About a tenth of the gaps were longer, and a long one also passed 375,000 rows | The bound advances by its velocity between scans |
| `depot_join` needs a margin | Its snapshot was gone after the load, so it scanned 500 million rows | It takes another round |
| 200 panels | 200 loads every 2.6 s | One load for all |
| `min(promised_at)` with a moving window | The bound retracts all candidates every few minutes, and the view ended | A successor is built in the background |
| A server is declared lost, a split is planned, or a gateway is evicted | Each raises the fence record's epoch, which ended **every feed of the cluster** | Only a recovery does |
| A large commit; very many absent pages | The feed ended | A gap, and a catch-up |
| An outage of 10 s | The feed ended | It continues from its last step |
| `customer_summary` during its build | Scans that an index serves did not wait, and starved the build | They wait |

`max(eta)` keeps about half of its 256 candidates, and the credit of an aggregation lasts half an hour at this size. Neither needed a change.

## Options

| Question | Chosen | Rejected, on estimates |
|---|---|---|
| A large step | A differential build: each server aggregates its changed blocks at both snapshots, and the view adds one state and retracts the other. It needs only two block directories, so merges, loads as files and splits need no case of their own | Rows in parts: 10 million rows are 1 GB and 0.8 s of each view's thread, on every gateway. Building again: about 5 s of CPU time on each server for six gateways. That remains the fallback |
| First rows after a gap | The step is read again with the view's own columns | Ending the view, whose slices take a load each |
| Sharing margins | Views share each load's immutable blocks, and keep their own few changes | One margin for all, which views at different steps would need to lock and version |
| A shared load's filter | None. The rows that a window passes are at most those that the feed carries anyway | The disjunction of all filters, in which one view's error fails all |
| Where a window will be | Each view extrapolates its own scans, from those before its build on. It keeps the rows back to its last scan, in case the window has stopped | Following the most frequent view, which does nothing for a single rare panel |
| Warm followers | Each server reads its followers' changes of 200 ms once a second. A feed tells the servers without leaders its columns | Repeating builds on followers: no failover causes a build any longer, and it would double the work after a gateway's restart |
| Variance | Exact sums of the values and of their squares | Retracting from the moments, which keeps the rounding error of every retracted value |

## What each change gained

From the scenario test of each change. The four were reverted in one build, and each test needs only its own.

| Change | Without | With |
|---|---|---|
| Advancing bounds: of 36 hits 2 to 10 s apart, those that waited for a load | 1 | 0 |
| Shared loads: margin loads of ten views in 20 s. One view needs 15 | 118 | At most 15 |
| Refreshes: of 1,000 scans of a moving minimum, misses | 6 | 0 |
| Telling servers without leaders: page loads of a follower's first scan | Some | 0 |

`nyala bench --profile smoke` ran once for each column below: 3 servers, 3 million rows, 50,000 upserts/s and 1,000 panel queries/s for 30 s, from cold views. The machine had a load average above 50, so its latencies mean nothing.
The 16 recomputed answers were right.

| | 5 panels | 200 panels |
|---|---|---|
| Hits; misses; scans that waited and then read the tablets | 29,716; 25; 0 | 28,623; 920; 1 |
| Builds, of which refreshes; views that ended unplanned | 5, 0; 0 | 225, 23; 3 |
| Margin loads; hits that waited for a load or a build | 23; 7 | 372; 88 |
| Memory | 35 MB | 1,134 MB |
| Time with a task on the executor, including the wait for a thread | 9 s | 148 s |
| Bytes per written row, and feed | 31 | 103 |

A step now has the unchanged values of an updated row once. The dashboard's columns should so fall from about 200 to 100 bytes per row, which no run has compared.
The highest rates of few and of many panels, with or without a tight memory limit, were **not measured**, nor was a query's latency beside a large update or after a restart.

A later run had 200 panels at 1,000 queries/s and 100,000 upserts/s, on a busy machine. The views' tasks took 1.3 cores, and the gateway's loops 0.35. A seventh of that merged the candidates of extremes,
which now insert a few changes by binary search. That gain was not measured.

## Wrong guesses

- **A fence record changes only in a recovery.** A test of splits showed otherwise. The recovery that tablets' epochs miss creates a split's successor again, and abandons a server, so servers now count those.
- **Every view with the bound's column can take part in a load.** A new view's first loads then had the columns of all 200, at 9.6 MB per view. Only those that a load extends take part now.
- **A gap should cost an eighth of a view's greatest credit.** Views of small tables then ended after a few gaps. It costs one hit.

## What remains

| Gap | Next step |
|---|---|
| With many rounds, each of 200 views applies each tiny step by itself, which is most of the 148 s above | Concatenate the steps once for all views that no scan waits for |
| A new view loads its own margin until it reaches the others' | Let it adopt their segments, with their changes |
| A deleted old row makes a round load all columns of the feed, also those of views whose windows exclude it | Send each column's bound with the round. A margin must then refuse values below that |
| Any schema change ends a feed, also a new index or tablet count | Carry over the views whose columns keep their types |
| A rare plan needs four scans after a gateway's restart | Admit a plan by the time of its first scan |
| The [three open findings](../results/review-of-the-read-path.md#open) of the review | |
