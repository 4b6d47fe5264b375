# The cost of a one-row log entry

**Problem.** A batch of 1,000 rows over 3,000 tablets makes one log entry per row, and the event loop then limits a server. Upserts on 60
servers reached 33% of linear scaling.

**Setup.** 3 servers, each leading 50 tablets as in `full`, and 45,000 upserts/s in batches of 50 rows. Other jobs kept the machine
overloaded, which inflates cache misses, and it has no instruction counter. The versions ran at the same time.

```sh
nyala bench --profile wide --tservers 3 --tablets 150 --rows 600000 --active-rows 300000 --write-rate 45000 --batch-rows 50 \
    --writers 2 --query-rate 0 --long-scans 0 --duration 15 --quiet-duration 0 --no-table-check
```

| Version | Cores of all servers, three runs |
|---|---|
| 0.2.0 | 1.074, 1.191, 1.039 |
| With transactions, relays, row programs and the detection of slow servers | 1.077, 1.215, 1.099 |
| With one schema per request too, and unrelated changes to memory and reads | 1.061, 1.224, 1.052 |

**Where the time goes.** The three loops together take about 16 microseconds per row. By symbol:

| Part | Share of the loops |
|---|---|
| Kernel: sockets and wake-ups | 27% |
| Raft, the WAL's queue and the transport | 21% |
| Apply on the leader, with retry records | 16% |
| Validation and decoding of rows | 9% |
| The write service | 8% |
| Allocator, C library and the rest | 19% |

The largest function, the row prefetch of apply, has 7%. Most of the others are short, and probably wait for the first access to a tablet's state.

## Options

| Option | Verdict |
|---|---|
| Validate a request against one tablet's copy of the schema | Chosen. Resolving columns fell from 3.5% to 1.7% of the loops' samples, which is within the noise of the total |
| Apply on the executor, with one hand-off for all tablets | Not built. It removes at most 16% from the loop, and adds a hand-off to each acknowledgement |
| Several event loops per server, each with its own groups | Not built. It is the only one that could give the missing factor of 2.4 |

That left the scaling target missed. The guess that only several loops could give the missing factor was wrong: see below.

## Fewer entries instead of cheaper ones

**Roofline.** Whatever its entry, a row costs three applies of 0.8 microseconds, three flushes of 0.25 and about 1 for validation, the log and
the network: 4 to 5 in all. The virtual machines of a cluster are about 2.5 times slower and give a seventh of their CPU to the network, so 4 cores
end near 280,000 rows/s. An entry costs about 6 microseconds more, two thirds of them on the loops. 80% of linear scaling thus needs about five
rows per entry, and making entries five times cheaper is not possible in a flat profile.

At the highest rate a writer has 64 batches in flight, which is 21 rows per tablet, and they wait in the servers' socket buffers. If they wait in
the client instead, they can merge.

| Design | Verdict |
|---|---|
| At most four calls in flight per server; a session's waiting writes to a tablet merge | Chosen. It changes nothing until a server queues |
| A submission that waits for one server also waits for the others | Chosen. The slowest server otherwise still follows their small entries |
| Spacing all flushes by the age of the oldest call | Not built. It is simpler, but one slow server would delay unrelated writes |
| The leader packs the writes of several clients into one entry | Not built. Each keeps its identity, retry record and apply, which are most of the cost |
| A merged write is retried as a unit | Not built. A cancelled part would have to stay in it. A range in the retry record lets each part be retried alone |
| Apply and validation leave the loop once they use an eighth of it, several tablets per task | Chosen |

**By itself on one machine.** 3 servers with 150 tablets, each confined to one CPU of an overloaded machine. 72 writers with batches of 50 rows
stand for 60 servers, and 9 with 500 for 6. Each has 64 batches in flight. Microseconds of CPU per row, one figure per 10 s run:

| Client | As 60: all threads | As 60: loops | As 6: all threads | As 6: loops |
|---|---|---|---|---|
| Before | 14.9, 14.0 | 5.5, 5.5 | 8.6 | 2.6 |
| Four calls, no merging | 9.2 | 3.5 | | |
| Four calls and merging | 10.5, 6.3 | 3.7, 2.2 | 5.6 | 1.1 |
| Two calls; one call | 6.1; 7.2 | 1.8; 2.1 | 4.9 | 0.9 |

**On 12 machines** of 4 cores, with 600 tablets and 600 million rows, batches of 200 and 2,000 rows stand for the two sizes. Each figure is one
unchecked run of 12 s, right after a restart, in 1,000 rows/s per server.

| Version | As 60 | As 6 | Ratio |
|---|---|---|---|
| Before | 83 | | |
| Merging, each server by itself | 101 | | |
| Merging, whole submissions wait | 109 | 244 | 45% |
| The same with two calls | 125 | | |
| **And work off the loop** | **164** | | 60% of the next row's |
| The same with two calls | 143, 157 | 273 | 55% |
| The same with one call | 193 | | |

Two of the last runs also let writes wait for 1 s instead of 200 ms. The number of calls shows no trend beyond the noise, and one call raised
`dense`'s acknowledgement p99 from 10.0 to 13.3 ms, so four stay. The loop of a sampled server was still 87% busy, a third of that in the kernel and TLS.

**On 6 and 59 machines** the rate rose by 62% and 46% over 0.2.0, so the share of linear scaling stayed at 27% against 30%. See
[separate-machines.md](separate-machines.md#upserts-from-6-to-59-servers).
