# Caching the blocks in which a moving bound lies

**Problem.** With [corrections](scan-cache-corrections.md), reading blocks was still 45% of the scan threads' time in a cluster with the shape of `dense`, and 60% in `wide`.
A log of each scan's matches showed why. The window `created_at >= $1` starts inside 3.5 blocks of each tablet, because concurrent loaders interleave their rows, and the constant
changes every few milliseconds. That is 17% of the window in `dense`, and all of it in `wide`. The guess had been failed corrections: there was none in 8,000 scans.

**Decision.** Those blocks get entries that serve every constant in a *margin* of up to about 512 rows. The column is a further group key within the margin, so the merge that filters groups
by an `IN` list also applies the bound, and corrections need no change. [scan-cache.md](../../docs/internals/scan-cache.md#moving-bounds) has the rules.

| Option | Result |
|---|---|
| Round the constant up, cache that, and scan the remainder | Not built. The remainder opens every block again: an estimated 200 of 330 µs in `wide`, plus 130 for the hit |
| Store the constant in the entry, and retract the rows that it has passed | Not built. Finding them opens the blocks too, and concurrent queries move the constant in both directions |
| A margin (kept) | `bench/dashboard_queries`, `wide` at 1,000 queries/s: `status_board` takes 151 µs against 453 without the cache, and `late_by_hour` 314 against 599. Both equalled the uncached time before. No gain at 100 queries/s |
| The same for entries of any size | `top_customers` took 1,160 µs against 531: a correction decodes and encodes a group for every five rows. Its budget now counts 12 rows per group. With 16, `dense` lost its corrections: 2,384 µs against 1,719 |
| A margin for distinct counts | Not built. Each of its rows would have a bitmap |

`top_customers` in `wide` is near that limit, and remains slower than without the cache: 847 µs against 558, and 1,136 against 784 with scattered updates.
