# Permanent IDs and storage generations

**Problem.** A rewrite gives a table a new ID, and a truncation new tablets. Recovery, imports and incremental backups must know whether a table is still
the same one, and whether a range still has the storage whose changes they have followed.

## The interface

| Function | Returns |
|---|---|
| `get_permanent_id(definition)` in `protocol/permanent_id.h`, and `fetch_permanent_id(client, id)` | The table's first ID. `Table::id` corresponds to PostgreSQL's relfilenode, and this to its OID |
| `list_storage_generations(table)` in `client/table_identity.h` | One `StorageGeneration` per range of a handle. A table without a range column has one range |

| Change | Permanent ID | Generation |
|---|---|---|
| A write, a split, a move, a rename, a change of columns without a rewrite | Same | Same |
| The addition or drop of another range | Same | Same |
| A truncation, a refresh, a rewrite, a range that is dropped and added again | Same | Greater |
| A drop and a creation, a restore, a table `recovered_N` | New | Unrelated |
| `nyala recover` restarts a tablet from a survivor | Same | Same, although writes may be gone. It invalidates the table's consumers instead |

Both come from the catalog's one counter, which never repeats a value, not even after a recovery of the masters. Compare them only within one `Table::cluster_id`.

An incremental copy is therefore valid for a range if the cluster, the permanent ID and the generation are equal, and the table's consumer still has its batch.
Take the generations from the handle that the scan uses. A change scan still rejects a start below the table's one `earliest_snapshot`, so a dropped range
[ends the change scans of the others](../bugs/open/removed-rows-end-backups-and-change-scans.md), although their generations show that it need not.

## Options

| Option | Result |
|---|---|
| A counter in `TableDefinition`, copied into each tablet's descriptor | A new format of descriptors and handles, a gate, and no value for older tablets. One number per table would also make each range drop a new generation of all ranges |
| Keep `table_id` across a rewrite | Tablets reject a stale handle by that ID. Every such check would need the generation too, in messages that 0.6.0 must understand |
| **Derive both from what tablets already store** | Chosen. A descriptor has the original table since version 6, and a tablet has its origin since splits exist. The generation is the greatest origin in the range. There is no format, gate or migration |

The chain of rewrites is recorded from cluster version 6 on. A table that was last rewritten before has that rewrite's ID as its permanent one.

## What was not deleted

The plan was to delete three reconstructions of identity. That was a wrong guess for two of them:

| Module | Finding |
|---|---|
| The import's record | It now asks for the permanent ID |
| `master/catalog/reused_names` | It never follows a rewrite. It dates the reuse of a name, a column's name or an enum label by *another* object, which no ID shows |
| `ingest/kafka/table_history` | It also follows swaps, restores and the rewrites from before version 6. Its facts could move into the table's record, but a client of 0.7.0 may meet masters of 0.6.0, so the replay must stay for this release |
