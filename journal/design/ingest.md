# Ingesting a stream exactly once

**Problem.** A user's own Kafka consumer commits rows and offsets in two systems. A crash between them applies a batch twice, and a paused
consumer overwrites its successor's rows. [The guide](../../docs/guide/ingest-kafka.md) describes the result.

## The sink

Each partition has a row with its position and a random token. Every commit replaces the token, on the condition that it is unchanged.

| Event | Steps |
|---|---|
| A claim | Write a new token without a condition, and then read the position |
| An unknown outcome | Replace the old token conditionally, until that has a definite result, and read the row. The attempt's token means that it committed, the replacement's that it never will, and any other that the sink is fenced |

| Decision | Rejected | Reason |
|---|---|---|
| A transaction | The sequence numbers of write sessions | A successor would have to repeat the same batch boundaries, and offsets would still be stored elsewhere |
| A token | A condition on the offset alone | It applies each event once too, but a former consumer could keep winning against its successor |
| A write before the read that resolves an outcome | The read alone | The attempt may still be in flight |
| Rows join the first batch of their shape that keeps their key's order | One batch per run of equal shapes; merging the changes of a key | The first gives batches of a few rows. The second would have to repeat the tablet's rules for versions, defaults and `NOT NULL` |

## Kafka

| Decision | Rejected | Reason |
|---|---|---|
| Each thread is a group member with its own client | One consumer that feeds a pool | No queue, and no order to restore. One partition cannot use two threads |
| A fenced member leaves the group and joins again | It claims again | Only the group knows who the owner is. Two members would fence each other in turn |
| Expired offsets and corrupt batches stop the process | A dead letter | Their messages are unknown, and librdkafka continues after a corrupt batch |
| After a `NOT NULL` rejection, one read finds all partial updates of absent rows | One dead letter per rejected commit | A commit names one row, so that is quadratic |
| simdjson's On Demand tokens, with the text parsers of `nyala import` | Import's JSON Lines reader | It fails a whole batch at the first bad value, and builds Arrow arrays first |

## Speed

`bench/kafka_ingest.cc` offers 500,000 of the benchmark's events a second, first through 16 native writers and then through 16 mock partitions.
The two tables were equal in every run that printed the comparison. All figures are from 32 cores with a load average of 54 to 137 from other work, so **the targets are not shown**:
500,000 events/s, visibility within 250 ms at p99, and `status_board` within 1.2 times. A run on an idle machine printed nothing within its limit of 40 s.
The same setting took 54 s on the loaded one, 30 s of it in SQL checksums that are now native scans.
[A later run on an idle machine](../results/speed-of-0.5.0.md#af33854d-against-the-baseline) completed.

| Setting | 1,000 events/s | Visible at p99, s | `status_board` p50, ms | The same with native writers |
|---|---|---|---|---|
| 3 million rows, serial decoding | 201, 282, 490, 453, 320, 280, 352 | 0.9 to 15 | 13 to 19 | 25 to 47 |
| The same with `--commit-interval 0.05` | 311, 249, 392 | 2.7 to 8.3 | 16 to 18 | 25 to 35 |
| The same with `--threads 8` | 327, 246, 447 | 1.6 to 8.9 | 22 to 28 | 18 to 40 |
| 1.5 million rows, serial decoding | 276, 326, 487 | 6.9, 4.6, 0.53 | 10 to 12 | 26 to 36 |
| Alternating with that, parallel decoding | 236, 490, 469 | 9.2, 0.51, 0.64 | 13 to 24 | 21 to 32 |
| 0.3 million rows, `--threads 1`, serial decoding | 175, 150, 147 | | 6 to 8 | |
| Alternating with that, parallel decoding | 282, 160, 160 | | 8 to 11 | |
| 100,000 events/s offered, serial decoding, intervals of 0.1 and 0.05 s | 99, 99 | 0.29, 0.22 | 13, 15 | 7.6, 8.8 |

At the full rate, the process needs 2.8 to 3.9 µs of CPU per event, so 1.4 to 2 cores. Decoding is 60% of that, and dates alone 14%.
A thread's batch of 18,000 events spent 19 to 24 ms in polling, 4 ms at the masters, 92 to 118 ms in decoding and 50 to 54 ms in its commit.
So up to four threads now decode a batch. With one member, that gained 7% to 61% for 4% to 14% more CPU. With four, the noise hid any gain, as it hid that of a cheaper date scanner.
Decoding a batch during the previous commit is untried.

## Wrong guesses

- *A tablet rejects a write under an old definition, so the table needs reading only after a failure.* Tablets accept older versions. After a column
  was renamed and its name reused, the values went to the renamed column. Each batch now asks the masters first.
- *Debezium's placeholder only occurs in updates of existing rows.* A key change is a deletion and a creation with the placeholder, and the new row
  silently got NULL. Such a message is now an update that requires its row. The same independent check found three more silent cases, each a message read as an upsert that was none:
  an update without a key, an update of the key, and Kafka Connect's wrapper with `--ignore-unknown-columns`.
- *Debezium fills an unknown `NOT NULL` value with zero.* Its converter prefers the column's default. With `version int NOT NULL DEFAULT 1`, each deletion of an updated row
  was skipped as outdated. [That value counts as no version](../bugs/fixed/ingest/debezium-deletion-misreads-version.md), even if it is the real one.
- *A tombstone only repeats a deletion.* A compacted topic keeps only the tombstone, so skipping it kept the row. It now applies if it follows a gap in the offsets.
- *Only arrays of text, bytes, integers and UUIDs have placeholders.* Debezium's source code also has them for `hstore` and for arrays of floats and decimals. They replaced the stored values.
- *The next offset follows the last message.* A transaction's marker has an offset too, and its expiry would have stopped the process.
- *DescribeTopics goes to any broker.* It waits for the controller, and the mock cluster has none.
- *A pause longer than the commit's timeout gives an unknown outcome.* The coordinator waits one more second, so the first test never saw one.
