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

The scaling target is therefore still missed, and acknowledgement p99 did not change. Larger batches remain the remedy.
