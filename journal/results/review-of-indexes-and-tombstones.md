# Review of row numbers in indexes, provisional tombstones, kernels, the upgrade barrier and imports

The commits below were read line by line, for the one schedule that would break each promise. The runs were on one loaded machine, without sanitizers or the simulator.

| Finding | State |
|---|---|
| [A copy with a version column omits a restored row](../bugs/open/versioned-copy-omits-restored-row.md) | Open |
| [A delayed renewal made the repetition of an import duplicate rows](../bugs/fixed/import-export/delayed-renewal-duplicates-imported-rows.md) | Fixed |
| [The decimal separator of a CSV file applied to its directories](../bugs/fixed/import-export/decimal-comma-applies-to-paths.md) | Fixed |

Both tests of the rolling upgrade from 0.6.0 passed, with the rollback and with the finalization.

## Row numbers in indexes (a9fa38fa, 99401bb5, e8680eed)

No defect was found.

| Schedule | Why it holds |
|---|---|
| An indexed value changes after its base was written | The write adds an entry for the whole block, which replaces that block's located rows. The filter runs again on copied rows |
| A deleted row is inserted with the same value, which adds no entry | Flushes and merges index deleted rows too |
| A snapshot precedes an update, an insert or a deletion | Below the horizon the rowset is scanned. Otherwise a later change of a used column, or of the deletion flag, leaves the block to a cursor |
| An `IN` list repeats a value or a hash | The hashes are distinct, and a row has one entry in its base |
| A split or a key range hides rows of a block | A cursor reads inherited rowsets, and blocks that a range cuts |
| A rollback to 0.6.0 | Both writers of bases consult the gate, and a manifest without row numbers has format 5 |

`tests/upgrade/test_index_rollback.py` is new, because the upgrade's other tests do not check the format. It compares lookups, sums and top rows with a model, also at older snapshots,
through a rollback, the finalization, a split and restarts. It forces no merge, so merges rest on reading and on `storage_test`.

## Provisional tombstones (9d1f96d8)

No defect was found in the rules.

- Every deletion that has a version or comes from SQL expires no earlier than its row's last write plus the retention, which cannot change. So it never looks provisional, and neither does one of 0.6.0.
- Entries without the new flag keep their outcomes. An update with `replaces_equal_tombstone` could have differed, but proposes no version and returns before the tie.
- The mark is two stored cells. Merges copy both, and a provisional deletion sets the last write, by which a flush finds its row. So it does not depend on when a replica flushes or merges.
- A running ingest reads the feature again with each refresh of its table, so it follows a finalization.

## Kernels (2a08b3f0)

No defect was found. The bound on sums covers merged states and reductions. The cache of groups is cleared wherever they are renumbered. The multiplier has 32 bits, so a negative distance of two bases divides correctly.

750 grouped queries on 25 random tables equalled a model in Python: sums near ±2⁶³, keys at the limits of each width, NULLs, dictionaries of 1 to 300 strings, distinct counts, and comparisons of two timestamps
with equal and different units. They used only the machine's best instruction set, and that script was not kept.

## The upgrade barrier (1206f41c)

No defect was found. A directory below version 6 is converted only after a majority waits or a master has converted, and the catalog's leader admits nothing before its entry has raised both versions.
The gates that the catalog consults during a replay remain. `test_stored_cluster.py` and `test_converted_cluster.py`, which open the stored directories of earlier releases, passed.

## Deleted and rewritten tests

| Commit | Verdict |
|---|---|
| 1206f41c | Justified. The deleted tests assert the behavior of a running cluster at version 5, which can no longer exist. `test_stored_positions.py` still reads a position of that version, and the known bug of reused names became a passing test |
| 5bb17b93 | Nothing was weakened: the six tests moved to a cluster at version 6. Two have no counterpart for the masters' records: a commit of unknown outcome before a rewrite, and a commit that a rewrite has failed. Both kinds of records share that logic |
