# One fence record, and the life of the timestamp tablet

**Problem.** 0.4.0 had six ways to stop something that might still run: a gateway fence saved by every tablet's majority, probe servers for gateways without
tablets, a list of lost servers in heartbeats, a list of abandoned replicas at registration, incarnations in write leases, and one witness of the masters' positions.
Each had a gap in the README, because nothing forced a stale process to ask anyone who knew. Every request now asks a majority of the timestamp voters,
so one record there can replace them all. [master.md](../../docs/internals/master.md#fencing) has the result.

## Options

Only the bold ones were built. The others failed on paper.

| Question | Option | Result |
|---|---|---|
| Where the record is | Calls to a majority of the voters, each with a file | A new or restored voter lacks it, unless that protocol repeats Raft's membership changes and disk check |
| | **The tablet's log** | Inherits both. An entry takes effect when it is logged or recovered from the WAL, so a starting master can read it from a server that has not registered |
| What names a fenced process | Its incarnation | A server that restarts without the masters raises its own |
| | Its disk generation | Chosen after the registration, and a declared loss changes none |
| | **The epoch of its last registration** | Only the masters raise it. A returned server needs no removal from the record, so records merge by maximum |
| A declared loss | Always needs `--accept-data-loss` | Safe, but ends a documented procedure without need |
| | **Needs it if the voters lose their majority** | Otherwise the fence makes a false declaration harmless |
| Lost voters in a replacement | Abandoned for good | Discards the only replicas of tables that were not affected |
| | **Declared lost** | They may return |
| The masters' witnesses | Follow the configurations that the servers report | Needs the last configuration of a log that is not open |
| | **The voters as of the image** | Each change of the voters starts an epoch, and the next waits for its commit. Adjacent majorities intersect, so those voters have logged a later position |
| A failed voter without a spare server | Remove it | With three servers, it could not count again while the masters are down, although its data replicas do |
| | **Shrink from 5 to 3 only** | |
| Its moves | The planner of data tablets | Waits for copy limits and balancing, and counts it as load |
| | **A small planner that shares the steps** | |

## Wrong guesses

- The first registration was to allocate the tablet's ID. Masters replay logs of 0.4.0 from different checkpoints, so that would have shifted every later ID on some of them.
  A new kind of entry allocates it, and no earlier entry changes the record.
- Leaders' confirmations were assumed to show the gateway fence, as before. They fetch no timestamp, and a test had an evicted gateway confirmed by 3 of 4 tablets. A confirmation now is a fetch.
- Masters that were recovered twice from one image gave the new tablet an ID that the first recovery had retired on the servers, so it was never created.
  A recovery skips as many epochs as IDs, and masters that find a later epoch skip that many IDs again.
- A recovery was assumed to finish. If the leading master died first and the missed majority returned, the old group went on, and the record discarded each of its new replicas
  at every start. No replica of the fenced epoch leads now, and `nyala recover` finishes such a tablet.
- Five usable servers were to mean five voters. In racks of 3, 1 and 1 that gives one rack a majority.
- A decommissioned voter of three left at once. With one of the other two cut off, everything stopped while the first still held data. It now stays until its data has moved, unless a server replaces it.
  Its removal then waited forever for a failed voter that nothing could replace, which no longer counts.

## Found by the independent check

Each has a test that failed before its fix.

| Schedule | Effect | Fix |
|---|---|---|
| A registration and a declared loss are applied in one batch | The response had the later epoch, so the server acknowledged writes to a dropped table | Such a registration fails |
| A pass skips a lost server whose registration is proposed but not applied | The same: the response lacked the retired ID | That server is not lost |
| A returned server crashes after saving its registration, and restarts without the masters | The same: it had not deleted the replica | The fence stays until the deletion is durable |
| The masters miss a promotion, and the old voter is declared lost | The same: the new voter led with the fenced one's vote | The drop waits for the learner |
| Lost servers return with commits ahead of the new timestamp tablet, within the history window | A latest read returned 100 of 200 rows | `adoption_timestamp` |
| An upgrade on a full disk | No timestamp tablet, and so no read or drop | Neither new file needs space |
| Above 64 servers, a server without peers reaches no master | Its fetches used proxies, so a clone did not wait | It also calls the voters once a second |

Two regression scripts of 0.3.0 now stop a timestamp majority: one writes with one of two servers paused, and one drops a table with two of three down.
Only a sole voter on the right server would pass them. Its failure would stop replicated tables, and its restored image would reverse commits undetected.
`sole_voter.txt` with the simulator's moves of sole voters, and `LostParticipantTest`, keep their schedules.

## Costs

- DDL and blocks of sequence values need the timestamp majority, where one tablet server sufficed.
- A cluster of two servers needs both. One of them that loses its disk needs `--accept-data-loss`.
- After a reboot, sole-voter replicas wait for the masters.
