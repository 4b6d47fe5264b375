# A benchmark that shows the slowest machine

On 60 machines, 0.6.0 answered `status_board` in 39/1,005 ms, while half of the servers needed 2.2 ms. On one machine it took 4/6 ms, so no local run showed the
problem. The later runs on those machines used a patched generator that checked no answer, because a table could be measured only once and by one process.

## Network delay

| Option | Result |
|---|---|
| `tc netem` in a network namespace | Needs root, and the development kernel lacks the module |
| A delay inside `src/io` | Cannot run 0.6.0, so no comparison is possible, and it puts test code on the data path |
| **A proxy in front of each tablet server** | Works for every release through `--advertise`. It has one thread per server, so that no single thread limits a load |

The proxy is a part of the local cluster and not of the benchmark, so that a loaded cluster keeps it between runs. Its flaw: it accepts a connection to a dead server
and then closes it, so clients miss the refusal that proves a crash. `--fault lose` is silent anyway, as a lost machine is.

## Repeated runs with checked answers

| Option | Result |
|---|---|
| Reset the changed rows before each run | Rewrites the 18 million active rows, which disturbs what is measured |
| Read the state from the table | The billing version and the deleted rows cannot be read back, and the check would trust what it checks |
| Keep every run's events | 24 bytes each: 1.8 GB per five minutes |
| **Keep the changed rows' versions** | 16 bytes per row that was ever changed |

The state is saved before the answers are recomputed, since that takes about 70 s of 8 cores at 3 billion rows (extrapolated from 2.3 s of CPU time at 12 million), and is
when an operator is most likely to kill the process. An interrupted run lists the rows of its unacknowledged batches, and the next one overwrites them.

## Several query processes

The check for stale snapshots compares a query with the writes that were acknowledged before it began. Across machines, a merge of files by time would depend on clocks that differ by tens
of milliseconds, which is more than the latency under test. So the other processes poll the writer every 2 ms, and a query is compared with what its process had been told.
That misses the staleness of the last 2 ms plus a round trip in those processes, and none in the writer's own. The same connection carries the start time and the records, so
no shared file system is needed.

The first version listened with the administrator's certificate. A client accepts only a server's, so the parts never joined, and the writer waited for ten minutes.

## Neighbors

Their queries were chosen so that a plain loop can check them in constant memory: tracking codes are distinct by construction, and the absolute steps between
sorted weights add up to their range only if the order is right. The large `UPDATE` assigns each weight to itself, so that the reference table needs no record of it. If the engine
ever skips unchanged rows, that neighbor must change.

## Repeated queries in the history checker

An earlier checker read each writer's position in the same transaction as the query. That adds a second scan and an explicit snapshot to every query, so the path of a
single autocommit statement, which dashboards use, went untested. Now the commit timestamps determine the positions. Only a change that had to be repeated has none, and the checker tries each
position that real time allows for it.

Its first run on the new code found a crash: a session with a timeout of 20 ms cancelled a distributed `count(DISTINCT ...)`, whose scanner the blocking client cast to another type. The tests that allow
failures passed nevertheless, because a gateway's restart after a crash looks like an injected kill. So every history test now reads the logs.

To show that maintained results answer these queries, a scratch build ignored the retraction of large values from a maximum. One run of 20 s then had 104 violations, the first of `query_result`.
A stress run of 100 s had 7,477 such queries, and all its checks took about a minute of CPU time.

Not taken over from that checker: loop disks with power loss, stepped wall clocks, change scans, consumers, materialized views, `MERGE` and key updates, and its corruption of recorded histories.
The unit tests of each check stand in for the last.
