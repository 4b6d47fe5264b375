// What a partition's row in the position table holds.
#pragma once

#include <map>

#include "ingest/change_sink.h"
#include "ingest/kafka/kafka_consumer.h"
#include "ingest/kafka/message_decoder.h"

namespace nyala {

/// The table that has the messages before a position.
struct PositionTarget {
  /// These two are of the table that the position was written to. A restore changes them.
  uint64_t cluster_id = 0;
  uint64_t position_table_id = 0;
  /// Zero if unknown.
  uint64_t table_id = 0;

  friend bool operator==(const PositionTarget&, const PositionTarget&) = default;
};

struct KafkaPosition {
  PartitionOffset next;
  /// Empty if unknown.
  std::string topic_id;
  /// Kafka had removed the messages before the offset, and none of them was read.
  bool is_at_log_start = false;
  PositionTarget target;
  ProducerTraits traits;
};

using KafkaPositions = std::map<TopicPartition, KafkaPosition>;

SourcePosition encode_kafka_position(const KafkaPosition& position);
/// Omits the leader epoch if a user has changed the offset.
Result<KafkaPosition> decode_kafka_position(const SourcePosition& stored);

}  // namespace nyala
