# The main job at full size, with fast leader placement

**Questions.** Does [leaving a machine during its brownout](../design/brownouts.md) bring the latency near its limit on real machines? Do the cheaper lookups and the overload control carry 1,000 dashboard and 10,000 portal queries a second,
and then twice that? Do heavy queries still stop the dashboards? How long does a load by files take? What do a lost machine, a lost rack and their return cost?
One machine has neither the cores for 60 servers at these rates nor independent brownouts, and each request waits for all 60.

**Answers.** No target was met, and these machines were the worst so far. Leaving slow machines gained about a third in one alternating run. 1,000 dashboard queries a second were slower than [in the previous run](full-size-with-views.md),
on other machines. The portal's load still collapses, heavy queries still stop the dashboards, and the load by files failed. The servers' cores were a third to a half idle throughout.

## Method

60 tablet servers of 4 cores in three racks, 6 gateways and 2 clients, for 54 minutes: 275 core-hours. 3 billion rows in 3,000 tablets, with two indexes that had row numbers, and 250,000 upserts/s.
The build was 3e699c04 with a file of switches. The last two runs used fbfe96c3 with the request log, after a restart. Each row is one run, and latencies are p50/p99 in ms.

The median server lost 10 to 16% of its CPU time to other tenants, a tenth of them 28 to 43%, and single gateways up to 62%. The first client lost 40%, so the other one took over the writes.

**No answer was recomputed.** A run was killed during its long warm-up or wrap-up, which invalidated the record of the table's contents. Later runs therefore also repeated earlier updates, some of which their guards may have rejected. No snapshot was stale.

| Load | Echo of all | `status_board` | Write batch | |
|---|---|---|---|---|
| 20 queries/s, right after the load | 54/135 | 187/943 | 276/2,025 | From the slow client |
| The same, later | 38/136 | 98/470 | 146/727 | From the slow client |
| 1,000 queries/s, twice | 32/158; 46/170 | 814/1,634; 2,011/4,992 | 331/1,712; 526/2,724 | From the slow client. 5 and 7% rejected |
| 1,000 queries/s | 33/131 | 530/2,898 | 383/3,118 | 4% rejected, nearly all `customer_open` |
| **20 queries/s** | 24/138 | **82/419** | 61/242 | Its limit was 30/166 |
| 1,000 and 10,000 of the portal | 35/135 | 22,307/90,394 | 864/4,725 | 58 queries/s completed |
| 250 queries/s, with four heavy queries from second 15 | 26/100 | 258/29,514 | 2,821/9,536 | The p99 of all queries was 641 before them |
| 100 queries/s, while one server pauses for 15 s | | 661/1,138 in the first 5 s, then about 100/400 | 724/2,097 | About 230/900 before |
| The same, while a rack is cut off for 20 s | | 5,262/6,688, and 278/805 after 15 s | Up to 4,333 | 1,631/2,542 at its return. No request failed |
| fbfe96c3: 20 queries/s, just after the restart | 24/91 | 120/10,973 | 79/932 | One gateway stalled for 12 s while it lost 60% of its CPU time |
| fbfe96c3: 250 queries/s, with the heavy queries | 29/191 | 1,020/8,272 | 1,129/5,577 | The p99 of all queries was 1,716 before them |

## Where the time goes

Of fbfe96c3 at 20 queries/s.

| | Write batch | `status_board` |
|---|---|---|
| Time | 79/932 | 120/10,973 |
| Limit, if every server must answer | 36/98 | 30/94 |
| Limit, if a tenth need not | 21/42 | 16/30 |
| How the limit was counted | The query's, and the echo's half for replication | The echo's half for the timestamp, and then its last or its 90% |
| Half, 90% and all servers had finished | 9.8, 27 and 71 ms | 8.6, 27 and 64 ms. In the slowest 1% of the sampled ones: 4.3, 26 and 1,057 ms |
| Up to the 90% | 10 ms, all of it the commit | 9.1 ms: 6.7 waiting for earlier writes, and 1.7 scanning |
| Why the last were last | 169 ms in the commit. No machine had over 13% of the slowest 1% | 124 of 150 ms waiting for earlier writes |

About 17 servers counted as slow, so many groups had two slow voters. No placement of leaders helps those. One server led 119 tablets.
The balancer had moved replicas during the load, which left each server with 15 to 22 peers instead of 10, and with 2,600 frames a second. The servers' fetches fell from 44 to 8 a second.

| Alternating every 10 s, at 100 queries/s | `status_board` p50 in each 5 s | Their mean |
|---|---|---|
| The product | 81, 72, 148, 147, 65, 90 | 101 |
| No server counts as slow | 67, 130, 240, 130, 117, 199 | 147 |
| The product, with takeovers only after 150 ms | 69, 97, 116, 79, 63, 116 | 90 |

## The load

[By files](../bugs/fixed/import-export/load-files-fail-on-saturated-links.md), it failed after 130 s, and it made no more progress without verdicts of slowness. By rows, half, 90% and all loaders had finished after 698, 702 and 704 s, against 52 s for the links.
The median server spent 38% of its CPU time in user code and 27% in the kernel, and wrote 72 MB/s. Peers went down 5 to 84 times per server in the first 100 s.

## Next steps

1. **A gateway's client stops under pressure.** With the portal's load, each feed ended 0.45 rounds a second, and scans timed out for lack of a timestamp majority while writes went on. Once, without any load, a scan waited for a minute for a server that was idle.
   The 12 s stall above is probably the same. The suspects are the one scan thread per table and its handling of silent servers. Profile that thread locally, with a CPU quota and 60 servers.
2. **Heavy queries delay commits,** also with the link control: 651 ms in the slowest 1% of the parts, at 31 MB/s per server. Verdicts of slowness then move 4 to 14 leaders a second per server. Trace what the frames wait for.
3. **Keep the peers few.** The balancer should not move replicas during a load, and should keep the ring. That lowers both the frames and the groups with two slow voters.
4. Takeovers should wait longer where round trips vary, which gained a tenth above.
5. `customer_open` waits 0.6 s for each new slice at 1,000 queries/s, with 1,300 file reads a second per server.
6. `nyala bench` warms its connections up one after another, which takes minutes for 2,400, and prints nothing meanwhile.
