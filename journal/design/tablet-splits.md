# Splitting tablets online

## Problem

A table kept the tablets that it was created with. One from a three-server trial could never use 60 servers, and a new range of a
default table on 12 servers had replicas on 9. The target: no request fails or waits over 1 s, and retries, producers, scans, leases and
transactions keep their promises under any fault.

## Decision

A split halves a tablet's hash interval. The parent's log closes it, and each replica then creates both successors from hard links to its own
files. [splits.md](../../docs/internals/splits.md) has the protocol.

| Question | Chosen | Rejected |
|---|---|---|
| Cut-over | Link the files, hide foreign rows, and let merges rewrite them | Building successors in the background and catching up needs a second apply path for programs, transactions and history, and a full copy of the undo for leases |
| Identity | Two new IDs, so an ID has one partition for ever | If the parent keeps its ID and shrinks, a resend of the whole write meets the record of its lower half and counts as delivered. Every request would need the partition, and every check an order |
| Who creates the successors | Each replica, from its replicated state | A command of the masters is simpler, but their failure between the two steps would stop the tablet, and they must stay off the data path |
| Routes | The rejection names the successors | The same reason |
| Shape | Halves of the existing buckets | Arbitrary bounds fit any count exactly, but tables with equal keys would not nest, and the client could not derive which rows an ancestor's record covers |
| Prepared transactions | Drain them, as a schema change does | Dividing prepared work changes the participant list that other tablets have stored |
| Staged chunks | They cancel the split | Dividing their files rewrites data in the cut-over |
| Schema version | Unchanged by a split | Raising it makes automatic splits DDL, which conflicts with SQL transactions |

## What reading the code changed

- A retry record has one outcome per row of the *parent's* write, and a successor gets only some of the rows. The first idea was to send whole writes to
  both successors, which multiplies traffic for good. Subbuckets nest, so the number of outcomes identifies the ancestor's rows, and the client selects its own.
- A producer's fingerprint covers the division of its rows into log entries, which was per tablet. After a split a resend of over 1 MiB would have had an
  unknown outcome. The division is now per bucket and range.
- Replicas flush the closed parent at different log positions. Expiry of leases, retry records and row marks continued there, so the successors' replicas
  would have started with different states. The parent now changes nothing that they inherit.
- The masters create an empty replica for any member of a first membership that lacks one. For a successor that would be an empty tablet with a vote.
- Masters that are recovered from one that missed a plan would retire the successors' IDs and delete their rows. A split therefore waits until every master has its plan.
- A scan that restarts at each split would starve while a large table is split. The successors replace the parent within the running fan-out.

## What the tests changed

- Splits by size never ended at first: a successor's size included the files that it shares, so it was as oversized as its parent. `row_bytes` omits them.
- A stale report of a former member made a successor look busy for good, in 1 of 150 seeds. Only running members count now.
- A commit that timed out and then met a split reported `SCHEMA_MISMATCH` instead of its timeout.
- Distributed queries had a copy of the scanner's snapshot checks, which skipped successors. A review found it, and both now share the code.

## Truncation as a replacement

Truncations and range changes were meant to use this replacement too, with inherited retry records instead of the producers' archives. That was examined by reading, and not built.

| Case | Obstacle to inheriting |
|---|---|
| A range is dropped, and added again later | No successor exists meanwhile, so the records need a holder with its own repair and expiry. That is what an archive is |
| A `TRUNCATE` in a transaction that writes rows | Its new tablets run and vote before the old ones close, so they would need a log entry that imports files from another group |
| Other bounds, or a rewrite | One successor has several parents, on other servers |
| Data of 0.4.0 | Its archives must still answer |

Only a plain truncation could inherit, which would add a second mechanism and remove none. The way to delete the archives is probably to keep each closed tablet, without its rows, as the holder:
it has repair and copies already. That costs one idle Raft group per tablet and truncation for 8 days.

## Measurement

One run, on a machine with four runnable threads per core: 3 servers, and a table of 10 million rows (255 MiB) that was split from 2 into 8 tablets in 33 s.
Four SQL sessions ran meanwhile. No statement failed, and each of 11,901 updates was applied once.

| Statement | p50 and maximum before, ms | During the splits, ms |
|---|---|---|
| Update of one row | 5.0, 134 | 5.4, 178 |
| Read of one row | 1.9, 47 | 1.9, 116 |
| `count` and `sum` of the table | 4.5, 32 | 8.5, 859 |

The first scan of an inherited block hashes its keys, which is the likely cause of the slowest scans. That cost grows with the tablet.
