# Late copies and repeated deletions from Kafka

**Problem.** A deletion without a version leaves a tombstone with the row's version. A write of that version is then either a [late copy](../bugs/fixed/ingest/late-copy-restores-deleted-row.md), or the
[second half of a replay](../bugs/fixed/ingest/replayed-json-tombstone-loses-row.md). Version 5, a deletion, version 6, a deletion and version 6 can be either. No other sequence is ambiguous, given the key's whole history.

**Design.**

1. Such a deletion leaves a *provisional* tombstone. Kafka's writes replace no other, so a deletion with a version or from SQL is final.
2. In the JSON format, a write that ties with a provisional tombstone rejects its commit. Batches without a tie cost nothing.
3. The writer then reads the partition backwards. The write is a late copy if the deletion follows another copy of it, and no deletion precedes that copy. Every other write restores its row, because a lost row is worse.
4. Debezium repeats events only in order, so its writes restore without a search. `--ambiguous-writes skip` turns off all of this.

| Rejected | Reason |
|---|---|
| Only the mark and the setting | A copy after a key's only deletion would depend on the setting, and text keys would lose the behavior of 0.6.0 by default |
| Reading the tombstones of every batch | A lookup for each write |
| A bit in the live row for "never deleted before" | The earlier deletion leaves no trace if the key was absent, or once its tombstone has expired. Replaying a topic would lose such rows |
| A table that counts each key's deletions | It grows forever, and still needs the search: a row from an import, a deletion and that row's creation are no late copy |
| A tombstone with the version minus one | An import of an earlier snapshot would restore the row |
| The lowest bit of the expiry as the mark | Existing tombstones have arbitrary bits, and clearing it would make replicas of two releases differ |

The mark is an expiry one timestamp before the retention of the row's last write ends, so no file format changed. A scan of the tombstones since a timestamp needs the last write for that one expiry.

## What remains

- The search covers 100,000 offsets before the first copy, or twice the distance from the deletion to the write. That is exact for one producer. If other producers have put more messages between the original
  deletion and write, and not between their repetitions, the write is taken for a late copy and the row stays deleted.
- A copy over 1,000,000 offsets late, and one in a partition with gaps, counts as ambiguous. Transaction markers are gaps that librdkafka does not tell from compacted messages.
- A backup, a dump and a rewrite write final tombstones, and so did every cluster version before 7. If one of these falls between a repeated deletion and its repeated write, the row stays deleted.
- The search does not poll the consumer group.
