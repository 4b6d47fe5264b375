# Ingesting a stream exactly once

**Problem.** A user's own Kafka consumer commits rows and offsets in two systems. A crash between them applies a batch twice, and a paused
consumer overwrites its successor's rows. [The guide](../../docs/guide/ingest-kafka.md) describes the result. The servers are unchanged.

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

## Wrong guesses

- *A tablet rejects a write under an old definition, so the table needs reading only after a failure.* Tablets accept older versions. After a column
  was renamed and its name reused, the values went to the renamed column. Each batch now asks the masters first.
- *Debezium's placeholder only occurs in updates of existing rows.* A key change is a deletion and a creation with the placeholder, and the new row
  silently got NULL. Such a message is now an update that requires its row. The same independent check found three more silent cases, each a message read as an upsert that was none:
  an update without a key, an update of the key, and Kafka Connect's wrapper with `--ignore-unknown-columns`.
- *The next offset follows the last message.* A transaction's marker has an offset too, and its expiry would have stopped the process.
- *DescribeTopics goes to any broker.* It waits for the controller, and the mock cluster has none.
- *A pause longer than the commit's timeout gives an unknown outcome.* The coordinator waits one more second, so the first test never saw one.
