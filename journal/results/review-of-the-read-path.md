# Review of the read path

A line-by-line review of [views](../../docs/internals/views.md) (c27b3536), scan coordinators and shared rounds (cbc4acba, c4fd6bc4, ae18f225),
distributing scans (7ac9a736) and responses in parts (99fb8c82). The question was whether a cache or a shared result can change an answer or cross a privilege.

## Findings

Each of the first three failed its test on the unchanged code.

| Finding | Cause | Fix | Test |
|---|---|---|---|
| **Wrong answer.** A repeated top-N scan with `ScanOptions::first_tablet` or `end_tablet` returned the rows of all tablets from its fourth run on. SQL and `split_scan` cannot send such a scan | The feed had the part's tablets, but a slice's load chose its own from the plan | A scan of a part uses no view, as it uses no coordinator and no distributed query | `ViewTest.returns_only_the_first_rows_of_the_tablets_of_a_scan_part` |
| **Starvation.** A scan of the latest snapshot waited for as long as scans at given snapshots, such as those of joins, kept arriving | Those could run 64 rounds, and the feed fetched only while fewer than 16 ran | The limit of 16 counts only fetched rounds | `ViewTest.serves_the_latest_snapshot_while_scans_at_given_snapshots_keep_arriving` |
| After one commit of over 262,144 rows on a server, each plan on the table had no view for 4,096 scans | The feed's `kLimitExceeded` counted as that of a view that is too large | No error of a feed is lasting | `test_view_is_built_again_after_a_commit_with_too_many_rows` |
| A request for changes could list any number of columns, and the server reserved two `Column` objects for each | No bound in the decoder | At most 1,000 | `ViewRequestTest` |

The starvation needs an open loop. With 40 sessions in a closed loop, the rounds ended together, their number fell below 16, and a first version of the test passed.

## Open

These come from reading, and no test shows them.

| Finding | Needs | Possible fix |
|---|---|---|
| A server applies `check_snapshot_fetch` and `check_table_snapshot` only to the later snapshot of a round. So a round that leads back in time can serve a snapshot that a plain scan rejects, and that lacks the commits of a returned server | A replaced timestamp tablet, and both the lost server's return and a view's build within 500 ms of that snapshot | `ViewService` checks `earlier_timestamp` too. `ReturnedServerTest` has the setup |
| The results of a build count toward `nyala.view_cache_size` only once they are merged. Each server may send a third of that limit | Many servers with large states, which arrive faster than they are merged | Give each server a share of the limit |
| Each scan at a given snapshot has a round of its own, with one request per server | Many concurrent joins or `REPEATABLE READ` transactions. It costs only time | Share rounds among equal snapshots |

## What held

| Area | Reason |
|---|---|
| Policies and roles | A policy is part of the filter. Its constants select a slice or a bound exactly, and an error in another slice's row ends the view without reaching a scan |
| The gateway fence | Each scan's round starts after its call arrived, and a coordinator's generation cannot fall while it has a scan |
| DDL, ranges, truncation and splits | Each round carries the schema version, which every tablet checks, also an empty one |
| Batches and combined lookups | Members have equal routes, tablets and snapshots. A combined result counts only if it is complete, or fills the member's limit |
| Distributing scans | The first attempt has delivered no row, so the query may take a later snapshot |
| Responses in parts | A cancelled call's parts are still confirmed, so the window cannot leak |

| Run | Result |
|---|---|
| The 18 cases of `test_repeated_queries.py` | No difference from PostgreSQL |
| The fast tests of `tests/sql/read` and `security`, with `nyala.view_min_rows = 0` | All 318 pass, with 267 builds on servers |
| The first 321 fast tests of `tests/sql/generated` and `pushdown`, under a third of them, with that setting and each aggregation or `LIMIT` run seven times | All pass, with 5,404 builds on servers |
| Simulator seeds 1 to 240, after `DashboardReader` got bursts of one plan | None fails. A seed has 19 view hits, instead of about 7 |

No run had a sanitizer, a mixed cluster of real processes, or views on more than one gateway.

## The replaced tests

| Removed or changed | Verdict |
|---|---|
| The 19 tests of `view_cache_test.cc` | Those of the state and of admission have successors that are as strict. Those of shared steps and workers tested code that is gone. Two had none: constants that stay in the key after a slice fails, which now has one, and views that end when their changes are unknown, which the tests of a large commit and of a recovery now cover |
| Three tests of `read_test.cc` | The successors of two also count scanned rows and builds exactly. The third combined a view with blocks, which no longer happens |
| `aggregates_in_two_rounds_without_advancing_cluster_time` runs without views | Right: it counts the calls of a plain scan. No test checks that a feed's rounds leave the cluster's time alone |

No test isolates the feed's checks of the recovery epochs and of the fence epoch, because the tested recovery also takes longer than the gap of 10 s.
That gap [no longer ends a feed](../design/view-upkeep.md).
