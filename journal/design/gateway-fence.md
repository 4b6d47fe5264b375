# One catalog on every gateway

**Problem.** In 0.2.0, DDL waited 2 s for the gateways that were polling the DDL log, and then returned. A
gateway that was cut off from the masters kept its catalog: a dropped role logged in, read and wrote 100 s
later, and after a rename swap inserts went to the old table. An idle transaction did the same for 30 s. A new
leading master knew no gateways at all, so `setval` returned while another gateway still used its block.

The requirements: no clock or lease decides, running gateways go on while every master is down, and the common
statement gets no extra round trip.

## Options

Only the last was built. The others failed on paper.

| Option | Result |
|---|---|
| A lease from the masters | Depends on clock rates, and stops every gateway when the masters are down |
| Each statement asks the masters | One more round trip, and the masters are on the data path |
| Tablet servers learn the catalog version, and refuse requests with an older one | Every DDL refuses statements in flight on healthy gateways. They cannot be restarted, because PostgreSQL has no hook before the parser, so clients would see 40001 after any DDL. Every DDL also needs a majority of every tablet |
| The same, but the version is enforced only after the gateways have applied it | The race remains for a statement that began before its gateway applied the entry. Telling whether that was in time needs the history of acknowledgements in the gateway |
| **A durable list of gateways, and a fence only for one that misses DDL** | Ordinary DDL involves no tablet server and refuses nobody. A cluster without gateways pays nothing |

## Why the fence suffices

A gateway's generation is valid while the masters wait for it. Eviction starts a new one, and DDL returns when
each tablet's majority and its leader have saved the fence.

- A write is checked by the leader on arrival. A later leader got the fence with its votes, since every Raft frame carries it.
- A read of the latest snapshot is confirmed by a majority, whose frames bring the fence even to a deposed leader. So it is
  checked again when the response is sent.
- A read at a fixed snapshot proves nothing, because one isolated replica can serve it. Such a statement, and one that
  contacts no server, asks one leader for a confirmation first.
- A gateway that knows no tablet asks all of the tablet servers that it has registered with the masters, of which one has the fence.
  A majority of all servers [did not suffice](../bugs/fixed/ddl/gateway-without-tablets-admits-dropped-role.md).

## Wrong guesses

- The fence first was to spread in every RPC frame. A server of another cluster that dials a reused port would then raise
  it for good. Raft frames name their recipient, so only they carry it.
- A gateway cannot send its newest generation for every statement. One that began while the gateway was evicted would pass
  after the catch-up. A statement keeps the old generation if the registration has changed since it began, and so does the
  commit of a transaction with such an unconfirmed write.
- The registration first lived in PostgreSQL's shared memory. The crash of one backend resets that, and the gateway then
  refused everything while the masters were down. It is now in a mapping of the postmaster.
- Silence first included the time of a replay. The restore of a long DDL log then got every gateway evicted, and the next login
  was refused. The worker now reports its progress every second. That restore then outlasted its own 30 s timeout, which now grows
  with the size of the entry.

## Blocked replay

A transaction that locks a table keeps its gateway from applying DDL of that table. Evicting the gateway would fail all
of its sessions for the sake of one, so the DDL waits, and after 3 s the gateway ends that transaction, with the signal
that a hot standby uses. PostgreSQL can end an idle transaction only by closing its connection.

## Measurements

One client and two gateways, on a 32-core machine that other work kept at a load of 60 to 110, so all are rough. Two runs.

| Case | First run | Second run |
|---|---|---|
| `SELECT 1`, median of 300, twice | 101 and 123 µs | 50 and 46 µs |
| A cached `nextval`, with its confirmation | 557 and 416 µs | 125 and 138 µs |
| One row by key, for comparison | 901 and 574 µs | 180 and 172 µs |
| The first DDL after a gateway was killed, and the next | 5.38 and 0.01 s | 5.28 and 0.01 s |
| DDL after a gateway was stopped | Below 0.01 s | 0.01 s |

## The cost of DDL as the catalog grows

The catalog worker listed all tables after every entry, and ran a transaction even for an entry that only changes ranges. It
now fetches the entry's own tables, and lists all at most twice a second. `add_range_partition` fetched its table twice.

| Each further 200 calls, second run | Seconds | CPU seconds of the backend | Of the catalog worker |
|---|---|---|---|
| `add_range_partition` | 9.5, 12.8, 18.0 | 0.70, 0.79, 0.83 | 0.14, 0.19, 0.24 |
| `CREATE TABLE` | 11.7, 11.0, 13.1 | 1.18, 1.17, 1.08 | 0.18, 0.19, 0.22 |

Version 0.2.0 took 9, 22 and 39 s for the ranges. These figures include the change of the masters' passes, and the two gains were not
measured apart. What still grows is outside the gateway: every tablet of the table logs the new schema version.

## Since 0.5.0

The fence is part of the [fence record](fence-record.md), which replaces its copies on every tablet and the probe servers.
