# One pass over all tablets

**Problem.** The master must create, alter, repair, balance and drop tablets, and continue any of that after a
failover. Kudu runs a retrying task per command, and each kind has its own recovery.

**Options.** Tasks per command; a queue of changed tablets; or a function from the catalog and the reports to every
command that is still needed. The last has no recovery code, because a new leader only needs the reports. Its cost is
a pass over everything: 1.7 to 2.5 ms for 3,000 tablets and 35 to 51 ms for 30,000 (`bench/experiments/copyset_width.cc`,
busy machine). Passes run once a second when idle, and otherwise at most once per 10 microseconds per tablet. The
leading master then uses 0.018 cores with 3,000 idle tablets, so the queue was not built.

Commands are pushed, and a server reports 5 ms after a change, so nothing waits for a heartbeat period. Creating 3,000
tablets on 20 servers and reading from them took 4.2 s at a load average of 75. In the simulator, 30,000 tablets on 600
servers take under 5 s of virtual time.

**Truncation.** Storage has no truncate operation, and one log entry per tablet would not be atomic. Replacing the
tablets is, but a client with cached routes could still write to the old ones while another reads the new ones. So new
tablets are placed only after a majority of each old tablet's replicas is dropped. The recorded membership can be one
change behind, which is enough because the majorities of consecutive configurations intersect. The same wait covers an
added range: the existing tablets must first refuse the old schema version.

**Grace period.** Kudu waits 300 s before it replaces a server. Here a repair is cancelled when the server returns, and
only 4 copies per target run at once, so an early start wastes little. It is 30 s.

**Wrong guesses.**

- The first version treated only a paused master as unreliable. One that was cut off from all servers for 5 minutes sent
  32 needless commands as they came back one by one. Now a time without any heartbeat restarts every grace period.
- Heartbeats at first carried no clock back, to keep a master's wrong wall clock out of cluster time. The whole-cluster
  simulator then found copysets that share no tablet drifting more than 500 ms apart, and refusing each other's snapshots
  for ever. The master now relays the highest timestamp that a tablet server has issued, and still never its own.
- The earliest snapshot after a truncation was the highest timestamp of the old tablets. A snapshot at exactly the last
  write was then answered from the new, empty tablets. It is one more.
- Delaying the new tablets was taken to be enough, and a truncation was acknowledged after at most 2 s. In 3 of the first
  100 seeds of `tests/scenario/master/random_operations_test.cc`, a client with old routes then read the removed rows, or had a write
  acknowledged by a tablet that was about to be dropped. The acknowledgement now waits for the old tablets too.
- The same test found a move that never ended, because another member than its source had been removed. It blocked that
  tablet's repair until the next failover.
- A server with a hung disk kept sending heartbeats, so its tablets stayed one replica short. It now falls silent.

## The cost of one change

In 0.2.0, each further 200 `add_range_partition` calls took 9, 22, 39 and 68 s, and `CREATE TABLE` grew likewise. A change needs
several passes in turn, and passes were spaced by 10 µs per tablet of the cluster. `bench/catalog_growth.py` times rounds of 200
changes. These are single runs with 3 tablet servers, on 32 cores at a load of 70 to 115, and so are rough:

| Version | `CREATE TABLE`, s | `add_range_partition`, s |
|---|---|---|
| Changed tables get passes of their own | 10.9, 13.6, 20.2, 24.7 | 14.6, 33.8 |
| And the three changes below | 8.8, 9.0, 10.7, 11.2 | 11.5, 22.6, 27.8, 36.1 |

The first step was expected to be enough. `perf` showed three more costs:

- The reports of each change still triggered full passes, which took half of the master's event loop. They are now ten times
  rarer during the second after a change.
- A table's pass counted its replicas for placement each time, and not only when it placed a range.
- The tablets of each range have their own column layout, and every schema change of every range scanned all layouts: a third
  of a tablet server's time. The registry is now keyed by the previous layout, and swept when it has doubled.

Adding a range still costs time linear in the *table's* tablets, because each must commit the new schema version before the range
accepts writes. That is what stops a client with old routes from missing the range. One run with 3 tablets per range, at a
load of 80 to 110:

| Ranges before the round | 0 | 200 | 400 | 600 |
|---|---|---|---|---|
| Seconds for 200 calls | 12.1 | 18.3 | 27.5 | 41.5 |
| CPU seconds of the tablet servers | 8.3 | 13.6 | 23.4 | 44.3 |
| CPU seconds of the masters | 2.8 | 6.4 | 12.1 | 21.1 |

The last round logs 1.26 million schema changes on replicas, at 35 µs each. The tablet servers' profile is flat: allocation has 10%,
and no other function of the server 3%. On the masters, `reconcile_table` and its lookups in the view have 39%. So tuning cannot remove the
growth; only telling fewer tablets can.

| Design, none built | Assessment |
|---|---|
| Tell only the adjacent ranges | Unsound as it is: a scan of a list of keys, or of a gap, need not read them |
| Tell one range, which a scan also reads if its predicate can match a gap | Sound, and constant on the tablet servers. Such a scan depends on a tablet whose rows it does not need, and the duty must move when that range is dropped |
| Tell each tablet server once, as the gateway fence does | Constant per server, but it needs a majority of every tablet to have the fence durably, new replicas included |

Both sound designs split the schema version in two, because a tablet refuses a scan whose version differs from its own in either
direction. That changes the descriptor's format, and the checks of scans, writes and prepared transactions. The masters' pass and the
routes that the caller fetches would still be linear. At 0.2 s for the 800th range, a table that gains a range a day does not repay that
risk.
