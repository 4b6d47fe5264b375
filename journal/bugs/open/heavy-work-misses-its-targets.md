# Heavy work still misses its targets (open)

**Found by.** [Runs on 12 servers and on one machine](../../design/background-transfers.md). No answer was wrong.

| Symptom | Cause | Possible fix |
|---|---|---|
| On 12 servers, eight heavy queries use 0.5 to 0.8 cores per server, of about 2 that are idle without them. The target is 0.7 of those | Each stage waits for its slowest server. Inputs and outputs fill the heavy memory, so only two or three tasks run at a time, and a task computes nothing while it fetches | Let a task consume its inputs as they arrive, and admit whole queries in one order on all servers |
| On one machine with links of 235 MB/s, four heavy queries of under a second raise the p99 of dashboards fourfold | Threads that wake wait for a CPU with a heavy step. Each query also starts on the light threads | `SCHED_IDLE` for steps that take no shared mutex |
| There, a load through the log raises it ninefold | By reading: a loader's window tolerates 100 ms of queueing, and `WriteQueue`, the streams to the peers and the WAL are in order of arrival | A background window for requests, with a ping as the receipt |
| Eight heavy queries that start together raise the p99 to 0.9 s for a few seconds | Not traced. The gateway's CPUs were nearly full | |
| By reading: after a lasting rise of a path's delay, its background responses get 64 KiB per round trip until the connection closes | `BackgroundWindow` never forgets the least round trip | Take that from the last few minutes |

**Test.** None.
