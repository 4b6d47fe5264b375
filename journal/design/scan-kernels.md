# Expressions run on narrow vectors and row bitmaps

## Problem

A scan has about 2 ns per row, storage included, and must raise exactly PostgreSQL's errors: none
for a row that is deleted, filtered out or in an untaken `CASE` branch. Widening every column to 64
bits, or checking every operation, would spend the budget before the first aggregate.

## Design

Every evaluation takes a bitmap of the rows that count. Kernels compute all lanes, garbage included,
and only a row in the bitmap can fail. Integers keep storage's base and width, and doubles compare
as order-preserving integers, so one set of kernels serves every number, date and timestamp.

Overflow is ruled out per block: first from base and width, then from a SIMD minimum and maximum.
Only a block that fails both is checked row by row. Block statistics would save that pass, but a
stale bound would then give a wrong sum or index outside an array, so they only prune.

## What each technique gains

`bench/micro/scan_kernels.cc`, 2 million rows from memory, with one technique disabled at a time.
The versions ran alternately in one process; the figures are medians of 9, in ns per row. The Zen 5
virtual machine had a load average near 90 on 32 vCPUs, which about doubles every time.

| Technique | Case | With | Without |
|---|---|---|---|
| Unchecked arithmetic after a proof from bounds | `time_bins` | 5.9 | 52.1 |
| | `ungrouped` (decimal product) | 3.6 | 18.3 |
| Compacting the selected rows before grouping | `time_bins` | 5.9 | 10.1 |
| | `few_groups` | 2.5 | 2.8 |
| Gathering single rows below 1 in 16 | `selective_top` | 1.4 | 1.7 |
| Bisecting a block's sort keys before projection | `ascending_top` | 1.6 | 7.8 |
| SIMD test of the first and last byte of a `LIKE` literal | `like` | 10.3 | 32.1 |

| Case | AVX-512 | AVX2 | SSE2 |
|---|---|---|---|
| `few_groups` | 2.5 | 3.3 | 9.3 |
| `time_bins` | 5.9 | 7.8 | 22.8 |
| `lookup_distinct` | 3.7 | 5.6 | |
| `like` | 10.3 | 32.3 | |

## Failures and wrong guesses

- Highway's `Compress` of bytes is emulated through the stack on AVX2, and was half of `few_groups`
  (9.2 ns). A 2 KiB table of shuffles brought that to 3.3.
- A SIMD substring search called per row gained at most a quarter on `like` (26 to about 18 ns): the
  calls cost more than the search. One loop over the batch that only rejects rows gave 8.
- Gather instructions are no faster than scalar loads here (0.5 against 0.4 ns per element).
- On SSE2, Highway's `Floor` turns -0 into 0. The differential test found it on its first run.
- Pruning `x + 1 > 5` by the one bound that did not overflow hid the overflow error. Such an
  expression now has no bounds.
