# Several writes at one timestamp

## Problem

Two transactions can have the same commit timestamp, and a large transaction executes in chunks with
flushes between them. The store required ascending timestamps, and removing that check is not
enough. A flush, a merge and each merge's replay read "the state at the log time" while the writer
continues, so they would save part of a later chunk, or miss it. A delta page also finds its rows by
`last write > time of the base`.

## Options

| Option | Result |
|---|---|
| Apply all writes of one timestamp in one call | No flush can release memory during a transaction of 100 million rows |
| Run maintenance at the log time minus 1 | The same |
| A sequence number beside every timestamp | Timestamps use all 63 bits, so undo records, slots and every file format would grow |
| A distinct internal timestamp per write, and a mapping | Chosen. Undo, flushes, merges and scans are unchanged |

A write gets `max(timestamp, previous + 1)`. The mapping stores one pair per timestamp at which
those differ, and is empty without ties. The last-write column keeps the caller's timestamp, because
compare-and-set must give the same outcome on replicas whose internal timestamps differ.

## What failed

The first version always recorded `log time - 1` as the time of a base page. That is correct, but
the rows of the last write before a flush then count as changed. In
`sparse_update_writes_deltas_and_not_pages` the second flush wrote 167,805 bytes against a limit of
14,051. Now a flush lowers the time of a base only if a write at that timestamp was shifted, and the
mapping keeps each pair until a flush has saved its write.
