# The version of a Debezium deletion was guessed

**Found by** the list of known issues.

**Symptom.** A deletion with the source's default in place of its version was skipped as outdated. A repeated deletion removed a newer row for good.

**Cause.** Debezium fills the columns outside the replica identity, and the message does not say so. The second case had another cause: the deletion left a tombstone with the newer row's version, which outranked the repeated creation.

**Fix.** Neither guess can lose data silently now.

- A deletion that may have a filler applies without a version. That includes one whose other columns are all empty. The partition's position then records that, and its writes replace a tombstone of their own version (`WriteSpec::replaces_equal_tombstone`). A connector repeats a suffix of its events, so the repeated creation restores the row.
- A deletion without a schema that would be skipped for a higher version is a dead letter. The writer reads those rows, and follows their versions through the batch.

| Rejected | Reason |
|---|---|
| Applying every deletion | A true, outdated version must lose |
| A deletion without a tombstone | An import of an older snapshot would restore the row |
| Detecting repetitions by `source.sequence` | It depends on the connector, and goes back after a failover |
| A dead letter for the repeated creation | The tombstone would block its repair too |

**Cost.** A flag in the encoding of writes, from cluster version 6 on. One read for each batch with such deletions. A row is absent between a repeated deletion and its repeated creation, and a repeated deletion with a true version but no schema becomes a dead letter.

**Test.** `tests/process/ingest/kafka/test_debezium_deletions.py`, and the model test of the store.
