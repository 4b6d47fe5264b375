# Storage hot paths

Figures are thread CPU time from `bench/micro/tablet_stores.cc` on the `shipments` table. The machine
had a load average of 30 to 100 on 32 cores, and repeated runs differ by up to 30%, so only large
changes are visible. Pairs ran at the same time where that is stated.

## Limits

An update of 8 columns touches about 13 cache lines: an index bucket, the key, 9 cells, a null bitmap
and the undo log. With the misses of a batch overlapped, that is about 150 ns, and decoding and undo
add about 100. An insert handles 42 cells, at best 3 ns each for decoding and 3 for storing. Measured
costs are 2 to 3 times these. The profile shows the prefetch instructions themselves stalling, which
means address translation and not data.

## Inserts and flushes

| Change | Before | After |
|---|---|---|
| Appends store 8 bytes without loading; strings are interned by a 16-byte fingerprint; values are passed by pointer (paired) | 1,330 ns per insert | 1,240 |
| `std::optional<uint64_t>` replaced by an output parameter | 1,240 | 850 |
| Exact division by multiplication, sampling before trying runs and differences, no recomputed bounds for append-only pages (paired) | 910 ns per flushed row | 590 |

The first row was a wrong guess: cache misses on the stores looked like the cause. The annotated
profile then put 63% of the append loop on one 16-byte load of an `optional` that GCC had just
written as 8 bytes and 1, which defeats store forwarding.

## Updates

In a saturated `dense` run, `update_row` and `locate_rows` take 12% and 9% of the servers' CPU time, and 40% of the
first is spent waiting for cells that were prefetched. With 600 small tablets, one row's lookup is a chain of about
nine dependent cache misses. Two changes aimed at these, and neither gain exceeds the noise:

| Change | Before | After |
|---|---|---|
| Prefetch the rowset, the block and its slots as soon as each is known (600 tablets, three paired runs) | 2,070, 2,065, 2,459 ns per write | 1,738, 2,090, 2,405 |
| Read an element through its aligned word, which never reaches an unprefetched line (12 tablets, three paired runs) | 899, 995, 1,089 | 913, 948, 960 |

The second was a mostly wrong guess: loads that cross a line explained the rate of the stalls well, but two thirds of
them remained. Overlapping the misses of different tablets would need a staged apply in the replication host.

## Memory per row

The first cluster run had 440 resident bytes per row, where the store accounted for 239.

- A page of 4,096 values plus its header is just above a power of two, the worst case for mimalloc's
  size classes: a quarter is wasted. Blocks now have 3,776 rows, and the accounts round as the
  allocator does (244 bytes, all of it real).
- Timestamps in whole seconds and doubles with a few decimals took 8 bytes. With a multiplier or an
  exponent per page, a row takes **170 bytes instead of 244**. Scans expand such pages with SIMD, and
  two paired runs showed no cost: 1.8 and 2.4 ns per row against 2.6 and 3.4. The first version
  reached only 192, because the common divisor of a page's first two values is their difference,
  which was too large for the multiplier and fixed the width at 8.
- Two unique text columns are about 76 of the remaining bytes, 32 of them string views.

## Cache misses

- Decoding went through an `int64_t` array, a pass for NULLs and a pass for the minimum and maximum.
  Unpacking several elements per load straight into the page, with the NULL mask stored as a bitmap,
  took a scan with no cache from 27 to 14 ns per row (paired). Choosing runs or differences only
  when they save a quarter gave 12, for 0.8 more bytes per row on disk.
- The tail had one key index for all its blocks. Under a 128 MiB limit, 60% of apply time went into
  rebuilding those, 300 times a second. Indexes are now per block, and a rowset gets its own only
  after the extra probes have cost as much as building it. Apply time with a large cache did not
  change (650 against 700 ns).

## Merges after a bulk load

A rowset was sorted whenever more than 4 of its blocks overlapped, on the guess that ascending keys
arrive almost in order. Six pipelined loaders exceed that, so loaded rows were written again after
the load, while the first queries ran. Lookups now decide on a rowset-wide index by themselves, and a
merge needs half of the blocks to overlap. On three servers with 6 million rows each, one run before
and one after: 1.0 against 0.67 cores in the query phase after the load, and 2.3 against 1.8 GB
resident per server.
