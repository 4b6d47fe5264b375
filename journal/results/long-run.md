# Runs that last minutes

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
removes the error but not the delay, which [read-overload.md](../design/read-overload.md) explains.

Scan CPU per row moved between 3 and 8 ns with the machine's load, so this run neither showed nor excluded
drift. Two runs on machines of their own later had at most 2%.

**A wrong guess about the benchmark itself.** One writer thread was thought to be enough for 250,000
rows/s. In `wide` it was the bottleneck; see [baseline.md](baseline.md).

## The scenarios

[docs/sustained-load.md](sustained-load.md) has the final figures. A first pass, at a quarter of `dense` on
8-core VMs, found the failures below. Each cell is one run, and several changes lie between the columns.

| Scenario | First pass | Final pass |
|---|---|---|
| Update patterns: scan CPU over quiet | 1.06x to 1.19x | 0.95x to 1.07x |
| `write-overload`: peak resident memory over the limit | 1.32x | 1.05x |
| `slow-compaction` | A write timed out after 3 minutes | Passed |
| `small-memory-10m`: peak over the limit; acknowledgement p99 | 2.26x; 7 s | 1.67x; 336 ms, on separate machines |
| Safe-time wait p99, idle and busy | 10.3, 5.8 ms | 1.9, 6.0 ms; a 100 s run in between had 1.9, 3.9 |
| Slowest query while a follower catches up | 335 ms | 69 ms |
| Query p99 with ten long scans, over that before | 0.82x | 1.01x to 2.42x in five runs |

With 20 million rows and 135 MiB, the peak was 1.30x in the final pass, and 1.15x after the target for the resident size
of small limits fell to 85%. The runs with 10 and 100 million rows are from before that change.

**Making the scenarios able to fail.**

- A cursor over the recent rows is about 45 MB, and the client reads 16 MiB ahead. Four minutes into five, it would
  need no server. The long scans therefore read the whole table, and every server is killed in turn.
- A SQL client that dies closes its connection, and the gateway releases the lease. To let a lease expire, the scenario
  pauses the gateway's process.
- Linux shares the CPUs per session, so busy threads inside the benchmark would starve only the benchmark. The overload
  uses processes with sessions of their own.
- An open-loop writer at an unsustainable rate fills the client's 64 MiB, and its oldest write then outlives its timeout.
  The two overload scenarios keep 64,000 rows in flight per writer. That is part of their gain in the table above.

**Noise.** One VM became ten times slower a minute into `abandoned-scans`, before any scan had started, and stayed so. That
scenario has no latency criterion. `small-memory-10m` followed on the same VM with 1.79x and 3.7 s, and was repeated on the
machines of `small-memory-100m`. Ratios of p99 within one run have the same weakness.

**Left as it is.** A SQL cursor holds two leases at one timestamp, its statement's and its scanner's. They retain the same
history, but use two of a tablet's 1,024.
