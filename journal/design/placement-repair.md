# Misplaced tablets, and the capacity of a copy's target

**Problems.** After a rack outage, a quarter to a third of the tablets kept two replicas in one rack, while the status said healthy. After the loss of one of
four servers, repair filled the others with block metadata, and all writes stopped.

## What counts as misplaced

| Option | Result |
|---|---|
| Two replicas in one rack | Always true with two racks, or five replicas in three |
| A rule for each replication factor | It misses machines within a rack, and racks with too few servers |
| **One exchange would lower the conflicts** | Chosen. Placement, repair and the status share one function |

The conflicts are a sum of convex terms over racks and the machines in them, so a placement that no exchange improves is optimal. No other move raises them,
which excludes oscillation. A shared machine used to outweigh everything, and so gave one rack three of five voters; a majority now weighs most.
The test samples as many racks, machines and servers as there are voters, so its cost does not grow with the cluster.

Repair during a rack outage still puts two replicas into one rack. Waiting would keep each write in two racks, but any further failure would then stop tablets.
The status reports those tablets during the outage.

In the model of `failure_domains_test.cc`, an added rack costs at most 1.1 copies per tablet, and 200 random topologies converge despite elections among the masters.

## Capacity

| Option | Result |
|---|---|
| Stop copying to a server that rejects writes | Too late |
| Add a copy's size to the server's reported memory | Flushes make that figure jump. A smoothed one lags, and so omits a copy that has just finished |
| Let the target reject the copy | It learns the size only by opening the files, and the masters would choose it again |
| **Sum the tablets' sizes at the masters** | Chosen. A server reports only the rest, as a minimum over 3 to 6 s |

A fixed reserve of 10% would leave every small table under-replicated beside one large one, so the reserve shrinks with the tablet, to 3%.
Disk space has the same check; otherwise a small added rack would fill, lose its replicas and get them back.

**Limit.** Writes can still fill a server, and balancing evens out counts, not memory.
