// nyala ingest kafka. See docs/guide/ingest-kafka.md.
#pragma once

#include <chrono>
#include <map>
#include <string>
#include <vector>

#include "ingest/ingest_context.h"
#include "ingest/kafka/message_decoder.h"

namespace nyala {

struct KafkaOptions {
  std::string table_name;
  std::vector<std::string> topics;
  std::string brokers;
  /// The consumer group, which is also the name of the stream. Empty for nyala.TABLE.
  std::string group;
  /// Empty, or a file with one NAME=VALUE per line.
  std::string properties_path;
  /// Further properties of librdkafka, as NAME=VALUE.
  std::vector<std::string> properties;
  DecoderOptions decoder;
  /// Each thread is a member of the group, with its own partitions and commits.
  size_t thread_count = 4;
  /// The least time between the starts of two commits of a thread, unless it is behind.
  Duration commit_interval = std::chrono::milliseconds(100);
};

/// Runs until a stop request or a permanent error.
Result<void> ingest_from_kafka(const IngestContext& context, KafkaOptions options);

}  // namespace nyala
