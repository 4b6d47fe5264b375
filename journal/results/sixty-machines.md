# Sixty machines

**Question.** Does 0.5.0 meet the targets of `full`? Twelve machines showed that a server of production's size sustains 1,000 queries/s. They cannot show
the latency of a query that waits for 60 machines, nor what a gateway and the timestamp voters then need. The last run of `full` was of 0.3.0.

**Answer.** No. It missed every latency and capacity target, and its writes were ten times as slow as those of 0.3.0.
That was no regression: on the same machines, [0.3.0 is no faster than 0.6.0](full-size-of-0.6.0.md#writes-did-not-regress), and the machines differ by more than the versions.

**Setup.** Commit 3c6a66ff. 60 virtual machines of 4 cores with `--memory-limit 12GiB`, and seven of 8 cores for the masters, six gateways and the benchmark. TLS and a tunnelled network.
**The hosts were overcommitted:** in a minute of the first run, the median server lost 13% of its CPU time to other tenants, and the worst 61%. One gateway lost 61% in a sample of the second.
Unlike in the run of 0.3.0, the table had the portal's two indexes and a history window of 8 minutes. Each figure is from one run.

    nyala bench --profile full --phase run --checked-answers 1 --no-table-check --quiet-duration 0 --long-scans 0 --masters HOSTS --dsn DSN [FLAGS]

Sixty loaders on the servers' own machines took 21 minutes. Their rate fell from about 4 to 1.7 million rows/s. Between the runs, the inserted rows were deleted and the active ones loaded again.
Latencies are p50/p99 in ms, during 250,000 offered upserts/s.

| Run | Seconds | `status_board` | `track` | Write batch | Answers |
|---|---|---|---|---|---|
| 20 queries/s, 25 s after the load | 60 | 1,935/8,335, and 123/457 in the last 10 s | 37/2,228 | 149/1,518 | 14 checked, none wrong |
| 1,000 queries/s on 400 connections | 90 | 3,503/95,976 | 2,539/88,162 | 205/9,789 | The same. It rejected 40%, and two queries failed with an error that was not kept |
| 20 queries/s, warm | 50 | 90/204 | 49/111 | 140/763 | Not checked |
| The same with `--no-scan-cache` | 50 | 139/310 | 46/142 | 161/401 | Not checked |

The last two could not be checked, because the rows that the second had deleted were no longer in the history window.

In the second run, a sampled server ran about 50 scans/s for 50 s, and then at most 645. Most servers were over half idle, and the backlog ended last at the gateway that lacked CPU time.
Every query and every write batch waits for the slowest machine, and at most a tenth of the servers count as slow. In the first run, eleven had lost a third of their CPU time.

**Not measured.** 0.3.0 had 33/56 and 13/43 ms on other hosts and without the indexes, and did not run on these machines. The portal was not run.
