# A top N of many groups

## Problem

Rows are spread by key, so every server has nearly every group. For the top 20 of 100,000 customers,
60 servers sent 73 MB, which one client thread merged. Top-N queries over hundreds of thousands of
groups took 1.6 to 7 times as long as in DuckDB.

## Options

| Option | Result |
|---|---|
| Each server sends its top N | Wrong: a group can be second everywhere and first overall. |
| Three rounds with a uniform threshold (TPUT) | Not built. Servers keep no state between requests, so each round is a scan, and the scan costs more than the transfer. |
| Merging in partitions on several client threads | Not built. It leaves the bytes and the merges on the servers, and by the profile would not reach DuckDB. |
| Drop the groups far below the local N-th, and report a bound | Chosen. One round in the common case. |
| Finish groups on the server if the keys determine the tablet | Chosen too. It needs no bound. |

## Design

A worker drops the groups whose count or sum is, in magnitude, below a sixteenth of its N-th. It does
so only if at most an eighth of the groups remain, so uniform data is sent whole and never needs a
second round. The state records the sum of the thresholds, and for each group how many prunings kept it.

The client then has an interval for every group, including those that it never saw. If all that can
reach the top N were kept everywhere, the result is exact. Otherwise it scans again at the same
snapshot with a filter on those groups' keys, or without pruning if an unseen group could win.

Keeping large negative sums makes the error symmetric. Otherwise a candidate could fall in the second
round, and a third would be needed.

## Gains

One request over 50 tablets of 10,000 rows, and the merge of 8 of them, on a loaded machine:

| `top_customers` | Bytes per server | Merge |
|---|---|---|
| Before | 162,000 | 1.5 to 3.3 ms |
| Pruned, in one round | 2,500 | 0.04 ms |

With 8 tablets of 625,000 rows, it is 888,000 bytes against 3,900.

The 10 largest of 1.5 million orders (6 million rows, 3 servers, 8 cores) take 209 to 302 ms when an
order's lines are spread over the tablets, and 49 to 69 ms with `hash_columns = 1`. The first case
gains nothing from pruning, since the sums are uniform.

Finalizing only the candidates of a top N of 1.5 million uniform groups, chosen by their estimates,
gained nothing measurable: 180 and 203 ms against 193 and 195.

## Distinct bitmaps

`depot_join` sends one bitmap of 90,000 trucks per country. On large servers these are almost all ones.

| Coding of each 256 bits | Bytes, at 4% ones | Merge of 8 |
|---|---|---|
| Plain words | 253,000 | 0.27 ms |
| Bit indexes whenever they are shorter | 88,000 | 1.14 ms |
| Bit indexes if there are at most 6 | 222,000 | 0.58 ms |

I expected smaller to be faster, but decoding an index costs more than receiving the bytes that it
saves. So the last coding is used only if it applies to two thirds of a sample of the matrix, which
should take the 8 million rows of a full-size server; at 99% ones it sends under a third of the bytes.
Skipping whole words of ones would not do: at 97.5% ones, only a fifth of the words are full.
