# What the slowest of 60 machines costs

**Questions.** [Takeovers gained nothing](full-size-with-views.md) on real machines, and requests took twice as long as the echo allows. How long, how frequent and how concentrated are the stalls there?
Which stage adds the rest? What would avoiding the worst machines, sending to both followers, or reading changes on the event loop gain?
The stalls come from other tenants, which one machine does not have, and a request waits for the last of 60. They do not depend on the table's size, so a small table suffices.

**Answer.** The machines hardly stall. They have *brownouts*: for 5 to 60 s, a machine loses 20 to 60% of its CPU time, and each of its wakeups waits for 3 to 15 ms.
A write then takes 25 to 150 ms there instead of 9. Three to eight machines are in that state at any time, and the last half second predicts which. [The design that follows](../design/brownouts.md) moves leaders that fast.

## Method

60 servers of 4 cores, 6 gateways and one client, for 7 minutes: 36 core-hours. 120 million rows in 3,000 tablets, 250,000 upserts/s and 100 dashboard queries/s, with the request log and **without checked answers**.
The build was 4c24da7b's predecessor with a file of switches, which all machines changed every 4 s, and a trace of each call. Latencies are p50/p99 in ms.

## Where the time goes

100 s, over all settings of the switches.

| | Write batch | `status_board` |
|---|---|---|
| Time | 60/1,136 | 66/851 |
| Limit, if every server must answer | 29/105 | 23/101 |
| Limit, if a tenth need not | 17/44 | 12/30 |
| How the limit was counted | The query's, and the echo's half for replication | The echo's half for the timestamp, and then its last or its 90% |
| Half, 90% and all servers had finished | 4.3, 13 and 49 ms | 2.8, 9.8 and 27 ms. In the slowest 1%: 3.5, 10 and 582 ms |
| Up to the 90% | 4.7 ms, all of it the commit | 2.9 ms, of which 2.3 waiting for earlier writes |
| Why the last were last | Four machines had 79% of the slowest 1%, and all four lost over half of their CPU time for a while | They waited for earlier writes |

The median server was 58% idle, and its event loop used 0.4 cores. It sent 2,500 Raft frames a second where its writes needed 500, and made 44 timestamp fetches. So each voter answered 5,000 votes a second.

## The switches

| Setting | Write p50/p90/p99 | `status_board` |
|---|---|---|
| The product | 66/140/306 | 67/155/246 |
| No takeovers | 53/814/1,974 | 57/698/1,392 |
| Entries to both followers at once | 66/218/660 | 68/168/362 |
| Idle rounds every 100 ms | 66/177/398 | 80/171/255 |
| That, no takeovers, and changes read on the event loop | 56/147/402 | 68/164/385 |
| All of them | 52/156/682 | 61/192/421 |

Each setting had about 14 s, so one brownout decides its p99. Takeovers cost 10 ms at the median, since the leader returns after a second and is deposed again, and they cut the worst cases. No other switch mattered.

## Which machines are slow

The echo's last answer, without the machines that were slowest before that round:

| Chosen from the last | None left out | 3 | 6 | 12 | 20 |
|---|---|---|---|---|---|
| 0.5 s | 17/91 | 11/39 | 9/34 | 8/29 | 8/25 |
| 5 s | | 11/46 | 10/33 | 8/30 | 8/26 |
| 15 s | | 12/65 | 10/37 | 9/31 | 8/29 |

**A wrong guess.** The twelve slowest machines of this run were declared slow for a second one, 40 s later. That gave 72/928: most had recovered, and others had become slow. Four of the twelve also kept 11 to 48 leaders, because their only usable successors were at their capacity.

The product's detector left three machines 15 to 25 s after their brownouts began, and missed most of the others.
