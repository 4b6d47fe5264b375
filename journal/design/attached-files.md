# Loads and large statements as attached files

This is a design. Nothing of it is built.

## Problem

After [the bulk writer](bulk-writer.md), a loaded row of the benchmark still costs each replica 148 bytes of WAL and about 70 bytes of files, and the three replicas 13 to 17 µs of CPU time.
Three billion rows on 240 cores therefore need at least 3 minutes. Storage alone builds a row in 1.6 µs and 62 bytes. Most of the rest repeats that work on each replica, and compresses and logs rows that a flush writes again.

A transaction of 10 million rows blocks every latest scan of its table for 2 to 3 s, because its rows reach the store only after the commit timestamp is fixed. Its staged chunks also limit a rewrite to 200 million rows.

## Choice

One replica of each tablet builds ordinary rowsets from rows that are not logged. The others download them. A log entry refers to them as a staged chunk does, and the existing commit makes them visible by adding them to the manifest.

| Option | Why not |
|---|---|
| The client builds the files | A full rowset for each of 3,000 tablets is 130 GB of memory. It would need its own shuffle, and the storage code |
| Every replica builds its own from unlogged rows | Three times the CPU time, and five times the network bytes of files |
| The files travel as log entries | Doubles the bytes written, and delays the other groups of the WAL |
| A separate attach entry outside transactions | A second way to become visible. `COPY`, rewrites and `--atomic` need the commit anyway |

The estimate is 4 µs per row with the client, and 1.1 bytes written per byte stored: 9.3 GB per server, or 40 s at 235 MB/s, beside 50 s of CPU time.

## Building

A *load* has a random ID, a schema version and one operation kind: insert, upsert of whole rows, or replacement (below). Any other operation takes the row path, and so does a tablet that gets less than 4 MiB.

1. `BulkSender` sends its entries with a new method, `kLoadRows`: the load's ID, a *build epoch*, the writer's ID and a sequence number per tablet. The server validates them as it does a write, and applies them to a private `TabletStore` in the tablet's directory `load-ID`. That store has no history, and uses the write buffers and flushes of the server. It keeps the highest sequence number per writer, so that a retry applies once.
2. Several processes can share one load. Sixty separate ones would give each tablet sixty small rowsets with a dirty last block each, and a merge would write them again.
3. The *builder* is the server that led the tablet at its first row, and stays so when the leadership moves. The private store is not durable: after a restart or the loss of that replica, `kLoadRows` answers with a higher epoch.
4. The writers then send that tablet's rows again. The client cannot keep them, so `BulkWriter` takes a source that can be read again from a position. Import, restore, the benchmark, rewrites and ingest's first copy have files or a leased snapshot, and the gateway has its buffer file. A load that need not be atomic commits after every 256 MiB per tablet, which bounds the repetition.
5. A key that repeats within a load is decided by the private store, as any write is. A duplicate of an insert rejects the load.
6. `kSealLoad` runs the due merges, flushes, and returns a `StoreCheckpoint`: the manifest, and each file's name, size and hash. Indexes get their base runs from that flush.

Until the seal, the builder streams each completed file to the other replicas with the copy transport and its throttle, so that only the last ones remain.

## Staging

The leader logs `kStageFiles` with the checkpoint, the key interval and the row count. It is a step of the transaction, and adds a `TransactionBody::Chunk` of a new kind.

**The files are the entry's payload.** A replica appends the entry to its WAL, and so acknowledges it, only after it has verified and synced the files. It keeps them, as hard links, until it has discarded the entry.
Raft's own argument then shows that a majority has them (P1), through elections and changes of membership, and no second quorum exists.

| Case | Handling |
|---|---|
| The leader proposes | Only once it and a majority report the files, so that the entry delays no later write |
| A follower lacks them | It stops appending at that entry, and downloads them from any member that has it. If none has, it is behind the log, and is copied |
| A copy | `list_staging_files` includes them. An entry after the checkpoint is the previous case |
| An abort, or `kStagingTimeout` | They are removed as staged chunks are. A `load-ID` without an entry is removed after the same time, and at a start |
| A split | Waits for staged chunks already. A split during the build raises the epoch, and `expand_tables` runs first |
| A full disk | The rule of `kStage`, with the size of the files |
| A schema change | A rowset of an earlier schema is readable. `min_logged_version` rejects the prepare as it does today |

## Voting

The coordinator reserves the key interval, and each replica starts its early dry run. That looks up the attached keys in the store, but only where the key bounds of an attached block overlap those of a rowset. An empty table or ascending keys need no lookup.

| The store has the key | Insert | Upsert or replacement |
|---|---|---|
| No | Attached | Attached |
| As a live row | The vote is no | That row is *superseded* |
| As a deleted row or a tombstone | Superseded, unless its version wins. Then the attached row is *hidden* | The same |

The vote depends only on live rows and unexpired tombstones, so all replicas agree. Which deleted rows are still stored differs between them, and affects only the positions.
The result is a bitmap per block. A replica does not merge the rowsets in it until the decision, and computes it again after a restart. A table with a version column computes it at the prepare, because tombstones expire.

## Committing

`TabletStore::attach_rowsets(timestamp, checkpoint, superseded, hidden)` takes time per block, not per row: about 2,700 blocks for 10 million rows.

- Each attached rowset gets the commit timestamp in its summary. An earlier snapshot omits it, as it omits the output of a later merge (P3).
- The builder writes the hidden last-write and insertion columns as constant pages, and a page load replaces that constant by the rowset's timestamp. The next rewrite of the page stores it.
- A superseded row gets its deletion flag, with one undo record per block that holds the bitmap. It also leaves the key index, since a key must be in one live rowset only.
- The next flush links the files into the manifest. Until then a restart replays the entry, whose files are kept.

| Reader | What it needs |
|---|---|
| Change scans | An attached row has a later last write, so it is found. A superseded row must not appear as a deletion: test it by a lookup of its key, as for retired rowsets |
| Scan cache, views and clustered copies | A new rowset, and blocks with a changed deletion flag. A view that is fed by undo records must read the attached rowsets as changes |
| Indexes | An index that was created during the build is absent, and the rowset is scanned until a flush builds it |
| Backups and leases | Nothing: they read snapshots |
| Checksums | Nothing: they cover rows, not files |

## Large updates

An `UPDATE` of many rows is a *replacement*. The builder reads each row at the statement's snapshot, applies the operation, and appends the whole row with its original insertion timestamp.
The dry run rejects the load if a superseded row has a last write after that snapshot. The coordinator then builds only the changed keys again, under its reservation, as a second small chunk on the row path.
A large `DELETE` attaches a rowset of keys that are all hidden. Updating one column of 40 then writes 62 bytes per row instead of about 15, so an update below a million rows keeps the row path.

## What it deletes

`WriteBacklog` and `BacklogKeys`, the execution of staged chunks in slices, `LongWorkScheduler`'s shared rate, and `kMaxTransactionRowCount`. Staged row chunks remain for mixed transactions of up to about a million rows, whose execution takes 0.3 s.
The backlog's saved state must keep opening, so its decoder stays and executes the backlog at once.

## Order of work

1. `attach_rowsets` for disjoint keys, in the random histories of `storage_test`. Then superseded and hidden rows.
2. Entries with files in `src/replication`, under `replication_test`'s faults. The gate is at the leader that proposes `kStageFiles`.
3. The private store and its two methods, then `BulkWriter` with a source that can be repeated. Measure here: this step reaches the load's target.
4. The gateway's `COPY`, `INSERT ... SELECT` and rewrites, then replacements, and then the deletions above.

The simulator needs a ledger transaction that attaches files, with a builder that crashes before and after the seal.
