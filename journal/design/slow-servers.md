# Leaving a lasting slow server

**Problem.** A batch or a query involves every leader, so the slowest server sets its latency. On 30 machines, one server that
was stopped for 300 ms of every second, or lost 3% of its packets, about doubled the p99 of writes and queries. Failure detection
saw nothing, since the server was never silent for 750 ms. Moving leaders off briefly slow machines had gained little, so only a
lasting fault is worth a move.

[A later version](server-conditions.md) has replaced the signals and limits below.

## Options

| Option | Verdict |
|---|---|
| The master scores the servers and changes preferred leaders | Not built. It takes a catalog entry and a configuration change per tablet, twice, and needs a working master |
| Each follower judges its leader | Not built. Followers that disagree take the leadership from each other |
| The slow server transfers its leaderships | Not built. It does not know whether a target is still replaying its log, which the target's own request checks |
| Each server judges itself against its peers' medians, and says so in its frames. It is then last in the election order, and the existing request for leadership does the rest | Chosen |

**Signals.** The clock echo in each frame already bounds the frame's delay, so round trips cost no message. A server's own round
trip is that of its second slowest link, which one slow peer cannot raise. WAL times are compared apart, and only among servers that
write: with a sum, the three replicas of a cluster's only written tablet would all be outliers. The root mean square is used because
a mean hides rare long delays and a maximum follows noise.

## Results

`SlowServerTest` in the simulator: 9 servers, 36 tablets, 100 writes and 100 aggregates a second on nearly all tablets, frames
delayed by 0.3 to 3 ms and syncs by 0.4 to 4 ms. The figures are p99 in milliseconds of virtual time, for writes / queries.

| Impairment | The first 4.5 s | The next 20 s |
|---|---|---|
| None | | 15.8 / 15.6 |
| A tenth of the CPU time | 125 / 70 | 16.4 / 16.3 |
| 90 ms per sync | 187 / 125 | 16.4 / 16.2 |
| 50 ms of delay | 117 / 115 | 16.2 / 16.2 |
| 3% packet loss | 344 / 348 | 16.4 / 16.4 |
| Stopped for 300 ms of every second | 325 / 303 | 16.4 / 16.3 |

With 3 servers the worst impairment is a network delay, because of [the timestamp fetch](fetch-latency.md).

On real processes: 3 servers, 150 tablets and 45,000 upserts/s in batches of 50 rows, without queries. Other jobs kept the machine's 32
cores overloaded, so the figures are rough, and the windows last 3 to 7 s.

| `nyala bench --fault` | Write p99 before, ms | From 5 s after the onset |
|---|---|---|
| `stutter` | 74 | 52 |
| `busy-server`, two runs | 56, 169 | 68, 602 |
| The same without stepping down, two runs | 95, 60 | 6,433, 8,450 |
| The same without stepping down, at 3,000 upserts/s | 44 | 108 |

## Wrong guesses

- I expected a pause to show in the round trips. It gave only 20 to 38 ms for a pause of 300 ms, and the verdict took 5.6 s with 3
  servers. The senders soon wait for the paused server, so few frames are delayed and many are not. The lag of the server's own ticks
  is sampled by time, and now counts too.
- With writes back to normal, query p99 stayed up to 1.9 times as high for 3 s more. The client had stopped proposing snapshots for 256
  scans after the refusals at the onset. Snapshots by majority have since replaced that rule.
- The simulator's tasks take no CPU time, so it hid what a *saturated* server does. `busy-server` leaves one a sixth of the CPU time that it
  needs. It found itself slow after 3.6 s, but lost only 2 of its 50 leaderships during the run, probably because the messages of a transfer
  waited for seconds in its sockets. Counting its missed ticks toward the verdict changed nothing (7,865 ms), and neither did withholding its entries
  (7,388 and 7,815 ms). Its outgoing frames have no backlog, so it now steps down, which needs no reply.

## Limits

- A server whose pool threads are slow while its event loop is not, is no outlier. Only the client's hedged scans avoid it.
- The simulator models a lost packet as a 200 ms delay of its frame and of those behind it. Linux often recovers sooner.
