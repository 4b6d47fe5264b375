# Groups: bitmaps, an array or a hash table

## Problem

The dashboard queries have 8, 4,000 and 100,000 groups, and each tablet has its own dictionaries. A
hash lookup per row costs more than the whole budget of 2 ns. In `wide`, one client thread merges 60
partial results.

## Design

Every key becomes an integer: text through a string pool, once per dictionary entry, and a time bin
as its index. Groups get consecutive numbers, and each aggregate is an array by group.

The array index maps a key to a group *number*. Indexing the states directly would save one load per
row (0.4 to 0.6 ns), but every change of range would move all states, and a partial result would have
to skip the empty slots. With numbers, either index is rebuilt from the stored keys, a partial result
is a few narrowed arrays, and merging is the same code as scanning.

## What each technique gains

The method is that of [scan-kernels.md](scan-kernels.md): ns per row, on a loaded machine.

| Technique | Case | With | Without |
|---|---|---|---|
| Array instead of hash table | `skewed_groups` | 4.4 | 15.1 |
| | `time_bins` | 5.9 | 12.9 |
| Text translated per dictionary entry | `time_bins` | 5.9 | 18.6 |
| Bitmaps for distinct values | `lookup_distinct` | 3.7 | 20.4 |
| Compacting an input with 60% NULLs | `null_values` | 4.9 | 9.2 |
| `count(x)` counts its NULLs next to `count(*)` | `time_bins`, two runs | 5.9, 9.3 | 6.1, 10.6 |
| One masked SIMD pass per group | `few_groups`, two runs | 2.5, 2.9 | 2.6, 3.4 |

These were separate builds, three alternating runs each:

| Change | Case | Before | After |
|---|---|---|---|
| Strings of up to 16 bytes held and compared as two words, with prefetching | `text_keys` | 110 to 171 | 72 to 83 |
| Probing in branch-free passes, and branch-free rehashing | `sparse_keys` | 45 to 52 | 34 to 44 |

Per-group passes cost in proportion to the group count, so a cycle estimate chooses per block:
150 cycles per pass plus its bytes, against 2 cycles per row for each scalar step that it replaces.

## Failures and wrong guesses

- I expected the per-group passes to be the main gain for few groups. They give 3 to 15%, because
  that query waits for memory ([scan-memory-access.md](scan-memory-access.md)). On `lookup_distinct`
  and `ungrouped` they make no measurable difference.
- Sending ignored rows to a dummy group avoids branches, but its updates form one dependency chain:
  1.6 ns per row at 60% ignored, against 0.4. Inputs are now compacted below 7 rows in 8.
- The compiler hoisted the sum loop's test for the dummy group out of the overflow branch into every
  row. That test now lives in a cold function.
- Updating several aggregates with one vector addition was no faster than separate scalar loops
  (1.0 ns for a pair, against 0.9), and 4 ns when rows share a group.
- `coalesce(column, 'constant')` lost the dictionary once it had thousands of entries, so every row
  was hashed. Concatenating the dictionaries under a stable ID took `referrers` in
  `bench/compare_duckdb.py` from 0.51 to 0.14 of DuckDB's CPU time.

## Distinct values outside a small range

These were pairs in a hash table, rebuilt at each merge. They are now appended, and sorted by group
and code (Highway's VQSort) whenever they have tripled. For `distinct_users` on 6 million rows, on a
loaded machine, the CPU time went from 528 ms to 236 ms, while DuckDB's stayed at 800 ms.

## What remains

With millions of groups of similar size, each group is created in a worker, merged on its server and
merged again on one client thread, where a third of the time is page faults. DuckDB partitions that
merge over all cores. [top-groups.md](top-groups.md) has the cases that avoid it.
