# Unexplained stalls and a ceiling of queries

**Found by.** A reading of the journal of 0.3.0.

**How it showed.** On 60 servers, only 136 to 219 of 300 queries a second completed, and writes once stalled for 1.05 s
([separate-machines.md](separate-machines.md#the-third-series)). One machine had a ceiling of 325 queries a second ([scan-cache.md](scan-cache.md)).
`wide --fault kill` stalled writes for 18 s at a load average of 107 ([baseline.md](baseline.md)).

**Attempts.** Neither separate machines nor the 38 GB of `wide` were available. These are single runs of `nyala bench --profile smoke --memory-limit 1GiB`
on a shared machine, at load averages of 12 to 20. Both had right answers.

| Further options | Result |
|---|---|
| `--query-rate 700 --connections 100 --duration 15` | All 10,500 queries completed, the slowest in 20 ms |
| `--tablets 600 --write-rate 50000 --fault kill --duration 40` | The longest write stall was 101 ms |

**Result.** **Not reproduced, and not refuted.** No fixed limit near 325 queries a second exists, but these runs are far smaller than the original ones.
The point reads' 10 s need no cause of their own: the load is open loop, and all kinds of query wait for the same connections.

**Test.** None.
