# Balancing by bytes, free space and write rate

**Problem.** Balancing counted replicas, so servers with equal counts held from 12,000 to 1,200,000 rows, and a small disk
filled while others had room. A whole rack's outage copied a third of all data after 30 s, and back when it returned.

## Options

| Option | Verdict |
|---|---|
| One weight per tablet, such as 1 + bytes / mean + rate / mean | Rejected on paper. Many empty tablets and a few large ones have the same sum, so bytes can differ twofold in a balanced cluster |
| One balancer per resource | Rejected on paper. A move for bytes creates a difference in counts, whose move can undo it |
| Bytes in proportion to the disk | Rejected on paper. A server with twice the disk rarely has twice the CPUs, and a scan waits for the slowest. Free space counts only above 70% use |
| A sum of squares over all resources, which every move must lower | Chosen. With constant measurements no placement can recur |

The search still takes its pairs of servers from one dimension at a time, so the former moves by count, which spread each table,
come first and are nearly unchanged. Three things give hysteresis: a minimum difference between the servers, a margin in the gain, and
averages over 5 minutes. The scales have minimums, so that a nearly empty cluster moves nothing.

The load is the rate of applied log bytes, because every replica pays it. Reads are not measured: a hash-partitioned table's reads
follow its leaders, which are spread by table. One table with few tablets and many reads can therefore still overload its leaders.

## Results

`master_test --gtest_filter='Balancer.*'`: modelled servers with 50 replicas each, placed evenly by count. Sizes differ by up to
100 times between tables and 10 times within one, and a quarter of the tablets receive writes. Values are relative to the mean.
"Before" is also the former balancer's result, since it sees no reason to move.

| Servers | Bytes before | Bytes after | Highest write rate, before and after | Replicas copied | Most peers, before and after |
|---|---|---|---|---|---|
| 12 to 48, the worst of 24 clusters, before the last two changes below | 0.58 to 1.44 | 0.94 to 1.06 | 2.05, 1.13 | 1.4% to 4.7% | 10, 19 |
| 600 in 3 racks | 0.62 to 1.53 | 0.95 to 1.05 | 1.86, 1.10 | 3.7% | 7, 20 |

A modelled pass over those 600 servers, with all heartbeats, took 47 to 63 ms of CPU time on a busy machine, with or without moves.
The effect of the moves on the latency of requests was not measured.

## What failed

- **A disk's capacity was its free space plus its members' bytes.** A test with a disk far smaller than its replicas never became idle. A removed replica
  keeps its space until it is deleted, so that capacity fell with each move. It now counts the reported replicas, and the space term has a margin.
- **The limit on peers applied only to moves for size.** The moves by count that follow them reached 22 peers on 600 servers. It now applies to
  all, except those that fill a new server. The limit is twice the copyset width: at the width itself, a ring that has used its peers allows only moves between close neighbors.
- **An operator's move lived only in the leading master.** After an election between the promotion and the removal, the new master removed
  another voter, and the repeated request failed. The catalog now records the source.
- **A move was forgotten while its tablet had no leader,** which happens when its source resigns. The removal then kept the preferred leader, which
  was the source, so single replicas on slow disks were copied forever. Three simulator seeds did not converge. A move now lasts from its promotion on.

## Racks

The long wait applies only to a labelled rack of at least two servers that are all down; otherwise every server without a label would be a rack.
It is a separate flag from a server's failure, so leaders, timestamp voters and `nyala recover` do not wait. A rack returns server by server, and the first
one would make the others overdue at once, so they get the ordinary grace period from its arrival.
