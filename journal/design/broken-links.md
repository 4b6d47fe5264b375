# Broken links and slow name lookups

## Problem

An independent check of 0.2.0 broke single links while every process kept running:

| Fault | Result |
|---|---|
| A link between two tablet servers, then a third server killed | Their common tablets stalled, and the status counted none as under-replicated or unavailable |
| A link between a gateway and a tablet server | Every query failed, because a latest snapshot needs each leader |
| One server's DNS name timed out, and another server restarted | Writes failed for 100 s: asio runs all lookups on one thread |

The simulator had missed the first two, because it healed every link before it checked progress.

## Options

Only the last was built, so the others have no figures.

| Option | Why not |
|---|---|
| Move the leaderships away from a server that a client cannot reach | One client would steer the cluster, and two clients with different broken links would fight |
| Let followers forward writes and snapshot requests | Code for each method, and nothing for Raft, copies, heartbeats or commands |
| Only move replicas | It takes the grace period and a copy, needs a spare server, and does not help clients |
| Relay single calls | The relay would track call IDs, cancellations and the order of one-way messages |
| **Relay whole connections** | Chosen. The relay parses nothing, and both ends keep the guarantees of one connection |

A relay makes a third server's failure matter, so replicas still leave a link that stays broken. The two ends keep
monitoring it afterwards. Otherwise the master would forget it, and the balancer would move the replicas back.

The rule for changing routes compares two *new* connections. Comparing the relay with the existing connection would misjudge
one whose ping waits behind a large frame, and the retry would then be cut off in the same way.

Each host name has its own lookup thread, which is detached because `getaddrinfo` cannot be cancelled. A bounded pool would
only raise the number of slow names that stop a server.

## What failed

In the first version a server relayed only to its Raft peers. It passed the scenario tests and 300 seeds. A longer run stopped
at 20 failures in 1,634 seeds, all with a lasting broken link. Those that were examined had three causes:

- The only possible relay had been wiped, and so had no peers. The master now names both ends and three relays in its
  heartbeat responses.
- The same among the masters, which now relay to every address in `--masters`.
- The Raft transport replaces the connection to a silent peer every 2 s. With two former identities at the same address it
  did so three times as often, and no connection lived for the second that makes it count as failing. Closing a connection
  now counts as a failure too.

## Result

`tests/scenario/master/broken_link_test.cc` has the cases. In virtual time, a client's first write and read after the break take under
3 s together, and later ones under 100 ms.
