# Resuming without lost voters or a missing machine

**Problem.** Two failures stopped a cluster in which every table had a majority, and both needed `--accept-data-loss`, although nothing was lost:
three of the five timestamp voters, and a power loss from which one machine did not return. Meanwhile `nyala recover` reported no loss, and the status blamed the survivors' flushes.

## Three of five voters

The masters can already [replace the timestamp tablet](fence-record.md). Let L be the servers that they do not hear, which hold most voters and may still run.

**No write is lost if every tablet has a majority outside L.** The new tablet starts only once all other servers have saved its ID and reported their clocks, and from then on they ignore the frames of a peer that uses the old one.
So each commit was either acknowledged by one of them before its report, or can no longer happen.

| Option | Verdict |
|---|---|
| Replace it automatically under that condition | Unsafe for reads. Suspend the machines of L so that their clocks stop, replace the tablet, write, and resume L with a client that reaches only L. Its fetch succeeds, and a leader in L still has 200 ms of its closed timestamp limit, so the read misses the write. L sees the same as after a short partition |
| The same, with a Raft round for every read | Safe, but a round trip more for each query |
| **`nyala recover --replace-timestamp-voters`** | It checks the condition and probes the voters. The operator's knowledge that they are down excludes only that read, and no disk is given up. It need not wait for the grace period |

The condition rarely held, because the voters were chosen among peers, to save connections. On 15 servers, each choice of three voters cost some tablet its majority.
From 30 active servers on, no two voters now share a tablet, if such a set exists. Each voter then has four more peers. A partial separation is not attempted, since the greedy choice could move voters forever.

## Slow voters

A fetch needs all five votes, or two rounds to three voters, so each slow voter costs a round trip. Once two voters have been slow for 15 s, one gives way to a server that is not. Shorter brownouts were left alone: the move would end after most of them.
A first version moved every slow voter. That cost an election each time, although `ImpairmentTest` shows that one slow voter raises no p99 by a fifth. The gain was not measured on real machines.

No rule was found that always ends after one round to a majority. Two concurrent fetches reach two voters in different orders, and neither voter can tell whether the other fetch had ended before this one began.
Proposals by the caller fail in the same case. Reads that advance no clock would avoid it only between writes, which arrive every few milliseconds.

`get_latest_snapshot` confirmed a leader first and fetched then. Either order is correct, so they now overlap, and its fetch costs nothing unless it is the slower one.
That was prompted by `ImpairmentTest`, whose ratio for distributed queries beside a slow voter reached 1.23 in one schedule, against a limit of 1.2.

## A missing machine after a power loss

[No rule is safe](server-identity.md) if disks can be restored from images, so this is a choice of the fault model: `--trust-disk-after-reboot`.
A server without a boot record then creates the one that its last process would have left. Everything else follows the path of a killed process, which needs only majorities.
All evidence against the disk still counts: a boot record that contradicts it, a lost `witness` file, another path or address, and the positions that peers and masters have stored.

It is a flag of each server rather than a setting in the catalog, because the masters need it before they can read the catalog.
