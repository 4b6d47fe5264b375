# The console showed false rates, percentiles and disk usage

**Found by** the independent check of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| A query every 2 s showed as no statement on one page, and as one a second on another | A report covered 1 s, the page polled every 2 s, and rates were rounded to integers | Reports cover the last 10 s, and the rate of statements has a decimal |
| Queries of 0.3, 1 and 4.5 s had a p99 of 373 ms, 1.26 s and 6.37 s | The interpolation assumed that observations fill their bucket | Where the histogram's sum determines the mean of that bucket, the p99 is that mean |
| A volume was 75% used, where `df` had 33% | Reserved blocks counted as used | `nyala_volume_used_bytes`, and the formula of `df` |
| The command that cancels a statement failed when pasted | It named no cluster | It has `--dir DIRECTORY`, and the page names the flags for other clusters |

A first version of the command had the masters' addresses. A local cluster rejects that without its credentials, whose path the console does not know.

**Cost.** The charts follow a change over 10 s. A p99 is still an estimate within its bucket. If different times share that bucket, it can now be too low, by a third at most.

**Test.** `src/server/process/metrics_summary_test.cc`, and the tests of statements and disks in `tests/process/console/test_console.py`.
