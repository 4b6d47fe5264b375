# The first 30-minute run

**Problem.** No run had lasted more than a minute, and piled-up deltas or history appear only later.

**Run.** `dense` for 1,800 s with 6 GiB per server, on a machine whose load average from other work
varied between about 30 and 80. Medians over 10 s intervals:

| Minutes | Scan ns/row | `status_board` p50, ms | Acknowledgement p99, ms | History, GiB | Files | Resident, GiB |
|---|---|---|---|---|---|---|
| 5 to 10 | 7.4 | 6,335 | 76 | 4.9 | 1,140 | 27.2 |
| 10 to 15 | 4.5 | 8.2 | 20 | 3.9 | 1,214 | 28.5 |
| 15 to 20 | 4.9 | 8.0 | 22 | 3.9 | 1,224 | 29.4 |
| 25 to 30 | 6.5 | 7.0 | 18 | 4.0 | 1,256 | 32.1 |

All 450 million writes were acknowledged on schedule, 178 answers and 52 million rows were right, and
the servers won 49 elections for 49 tablets, so the overload caused none.

**What failed.** From minute 3 to 9 the queries fell up to 316 s behind their schedule. One point read
reached a replica 62 s after its snapshot was chosen and failed with `SNAPSHOT_TOO_OLD`, which failed
the run. A scan that chose its own snapshot and has returned no row now takes a new one, once. That
removes the error but not the delay, whose mechanism was not found. The suspects are scans demoted to
the low-priority pool, and reissued calls that add load when every server is slow.

**Open.** Scan CPU per row moved between 3 and 8 ns and was, if anything, higher when the machine was
quieter, so this run neither shows nor excludes drift. It needs repeating on an idle machine.

**A wrong guess about the benchmark itself.** One writer thread was thought to be enough for 250,000
rows/s. In `wide` it was the bottleneck; see [baseline.md](baseline.md).
