# The uncached scan rate

**Problem.** One server of `full` answers 205 dashboard queries a second without cached results, and the target is 400.

**Result. The target is missed:** the mix takes 1.3 times less CPU time than in 0.6.0, which would be about 270 queries a second. No cluster has measured that rate.

## Measurements

The method is that of [indexed-rows.md](indexed-rows.md#measurements): 50 million rows, old and new at the same time on one busy vCPU, three runs, equal answers. Times are CPU ms per query.

| Query | 0.6.0 | Now | ns per row now | Bytes per row | Limit at 12 GB/s, ns |
|---|---|---|---|---|---|
| `status_board` | 14.0 to 14.6 | 10.3 to 10.7 | 1.3 | 4 | 0.33 |
| `all_time` | 75 to 78 | 55 to 56 | 1.1 | 4 | 0.33 |
| `late_by_hour` | 31 to 32 | 24 to 25 | 2.9 | 5 | 0.42 |
| `top_customers` | 43 to 47 | 38 to 40 | 4.7 | 9 | 0.75 |
| `depot_join` | 48 to 49 | 34 to 35 | 4.2 | 6 | 0.5 |
| `customer_open` | 2.2 to 2.5 | 1.8 to 2.0 | | | |
| The mix | 21.7 | 16.4 | | | |

One core of this machine reads 7.5 GB/s, and 12 with prefetches into its second-level cache. In 0.6.0, about 40% of `all_time` waited for memory.

## Changes

They were measured in three steps, each in one run. The gain of a single change is its share of the profile before it.

| Step | Change | Share before | The step's total gain |
|---|---|---|---|
| 1 | Each kernel call prefetches a few lines of the next block. Before, a burst requested the first 2 KiB of each page | 40% of `all_time` | `all_time` 1.28, `late_by_hour` 1.21, `depot_join` 1.37 |
| | Two times with one unit are compared unexpanded | 20% of `late_by_hour` | |
| | A shared dictionary's codes are the group key's codes; gathers on Sapphire Rapids; a distinct count tests bits before it sets them | 45% of `depot_join` | |
| 2 | The comparison widens its own operands | 7% of `late_by_hour` | 1.39, 1.35, 1.27; `top_customers` 1.2 |
| | Sums skip the overflow check while a bound allows it; batches above 3/4 are not compacted | 48% of `top_customers` | |
| | The slots of all statistics are prefetched | 5% of `all_time` | |
| 3 | Few groups are split and summed four at a time, and a block remembers their numbers | 30% of `all_time` | 1.41, 1.37, 1.35 |

## Wrong guesses

- Prefetch instructions kept a fifth of the samples, so smaller steps inside the kernels' loops should have helped. They gained nothing (0.97 to 0.99), and were removed.
- Step 3 removed about 20 kernel calls per block, and was estimated at 20%. It gained 2 to 10%.

## What stands in the way

A block of `all_time` takes 4.2 µs, of which its memory needs 1.3. No function has over 10%: compaction 10, sums 10, splitting 8, and about half is fixed work per block in a hundred small functions.
The scans with many groups spend 20 to 60% on scalar updates of arrays that exceed the first-level cache.

| Next step | Estimate |
|---|---|
| Join the selected rows of several blocks into one batch before grouping | 20% at a selectivity of a quarter. Blocks have different bases, so it needs a rebase that keeps the width |
| Use the slot of a dense index as the group, without the array between them | 20% of `top_customers`, 10% of `late_by_hour`. Accumulators would need to ignore empty groups |
| Take all pages and statistics of a block in one hold of the store's mutex | 8% |
| Profile-guided or link-time optimization of `src/exec` | Unknown. It addresses the diffuse half |

A later profile of three real servers, with the uncached mix, was as flat: no kernel had over 3.3%, and the kernels' dispatch, which issues the prefetches, had about 7%. None of these steps was built.
