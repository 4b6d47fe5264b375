# Caching the blocks in which a moving bound lies

[Views](aggregate-views.md) have replaced these margins. Commit fdebf22f has them.

**Problem.** With [corrections](scan-cache-corrections.md), reading blocks was still 45% of the scan threads' time in a cluster with the shape of `dense`, and 60% in `wide`.
A log of each scan's matches showed why. The window `created_at >= $1` starts inside 3.5 blocks of each tablet, because concurrent loaders interleave their rows, and the constant
changes every few milliseconds. That is 17% of the window in `dense`, and all of it in `wide`. The guess had been failed corrections: there was none in 8,000 scans.

**Decision.** Those blocks get entries that serve every constant in a *margin* of up to about 512 rows. The column is a further group key within the margin, so the merge that filters groups
by an `IN` list also applies the bound, and corrections need no change. [scan-cache.md](../../docs/internals/scan-cache.md) has the rules.

| Option | Result |
|---|---|
| Round the constant up, cache that, and scan the remainder | Not built. The remainder opens every block again: an estimated 200 of 330 µs in `wide`, plus 130 for the hit |
| Store the constant in the entry, and retract the rows that it has passed | Not built. Finding them opens the blocks too, and concurrent queries move the constant in both directions |
| A margin (kept) | `bench/dashboard_queries`, `wide` at 1,000 queries/s: `status_board` takes 151 µs against 453 without the cache, and `late_by_hour` 314 against 599. Both equalled the uncached time before. No gain at 100 queries/s |
| The same for entries of any size | `top_customers` took 1,160 µs against 531: a correction decodes and encodes a group for every five rows. Its budget now counts 12 rows per group. With 16, `dense` lost its corrections: 2,384 µs against 1,719 |
| A margin for distinct counts | Not built. Each of its rows would have a bitmap |
| End the build of an entry with a margin at 4,096 groups plus one per 16 rows (kept) | `top_customers` in `wide` fell from 900, 1,119 and 966 µs to 731, 755 and 847, about its uncached time. Up to 8% of that is the next change |
| Compare a scaled vector's elements with a divided constant, instead of expanding them (kept) | Expansion was 4 to 6% of the scan threads. Uncached `status_board` in `wide`: 487, 553 and 518 µs before; 404, 412 and 481 after. With scattered updates the difference was within the noise |

## On clusters

These are the slices of [query-capacity.md](query-capacity.md#method), before corrections and after all of the above. Both versions ran at the same time for 12 s, and every checked answer was right.
The figures are the scan threads' CPU µs per query of the mix and server, with the cache's warm-up.

| Slice, queries/s | Before | After |
|---|---|---|
| `dense`, 1,000 | 1,444; 897; 1,534 | 1,020; 967; 1,149. With corrections alone, the first was 1,053 |
| `dense`, 1,000, scattered updates | 1,428 | 1,185 |
| `wide`, 1,000 | 723; 773; 690 | 539; 627; 488 |
| `dense`, 300, without the cache | 2,139 | 2,240 |

**The gain is about a quarter, far below that on one thread, and no capacity target is shown to be met.** The load average was 110 to 150 on 32 cores, and the queries at 1,000 a second were 4 to 14 s late.
Their windows and snapshots then arrive out of order, which probably defeats both mechanisms; it needs a quiet machine. Dividing an interval's CPU time by the offered rate showed even less, because starved clusters use equal CPU time whatever they complete.

## Next steps

| Share | Step |
|---|---|
| `customer_open` is about 23% of the scan time in `wide`, and 45% in `full` | It reads a column of the whole window. Only an index avoids that |
| In `dense` at 500 queries/s, a margin lasts 27 scans of `status_board`, of which three miss and one builds | Size the margin by the bound's speed |
| `status_board` shares its key with `all_time`, and had 23 to 40 entries to match in one run and 4 hits in another | Check whether combining for one invalidates the other's entries |
| Decoding and encoding corrected entries: 6 to 12% | Apply the changes to the scan's own state, and rewrite an entry only when they have cost as much |
| Opening snapshots, pruning and matching: 24% in `wide`, mostly cache misses | Statistics per server and table |
| The gateway takes 1.7 ms per query with 3 servers: 25% in the shared client, 22% waiting for and merging responses, 22% producing rows, 11% planning | Fewer wake-ups per query. No function has over 6% apart from system calls |
| One slow server | Not measured. `FanOut` ignores an excess below 15 ms, and when an avoidance ends, every query tries the server instead of one probe |
