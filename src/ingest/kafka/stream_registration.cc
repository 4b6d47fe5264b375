#include "ingest/kafka/stream_registration.h"

#include <ranges>

#include "ingest/change_sink.h"

namespace nyala {
namespace {

/// Stores offset 0 for those of `partitions` that have no position.
Result<void> initialize_positions(ChangeSink& sink, std::span<const std::string> partitions) {
  return sink.retry_operation([&] -> Result<void> {
    ASSIGN_OR_RETURN(const SourcePositions stored_positions, sink.claim_partitions(partitions));
    SourcePositions positions;
    for (const std::string& partition : partitions) {
      if (!stored_positions.contains(partition)) positions[partition] = {};
    }
    if (positions.empty()) return {};
    ASSIGN_OR_RETURN(const SinkResult result, sink.commit_changes({}, positions));
    if (result.outcome == SinkOutcome::kCommitted) return {};
    return make_error(ErrorCode::kConflict, "{}", result.reason);
  });
}

}  // namespace

Result<TableHandle> register_stream(const IngestContext& context, const KafkaOptions& options,
                                    const KafkaProperties& properties, bool has_default_group) {
  ASSIGN_OR_RETURN(const auto sink, ChangeSink::create_sink(context, options.group));
  ASSIGN_OR_RETURN(TableHandle table, sink->open_table(options.table_name));
  // Its partitions are topics, its offsets are partition counts, and its states are stream names.
  ASSIGN_OR_RETURN(
      const auto registry,
      ChangeSink::create_sink(context, fmt::format("kafka_table:{:016x}/{}",
                                                   table->cluster_id.value, table->id.value)));
  ASSIGN_OR_RETURN(const auto consumer, KafkaConsumer::create_consumer(context, properties, {}));
  ASSIGN_OR_RETURN(SourcePositions registrations, registry->claim_partitions(options.topics));
  for (const std::string& topic : options.topics) {
    ASSIGN_OR_RETURN(const TopicDescription description, consumer->fetch_topic_description(topic));
    std::vector<std::string> partitions(description.partition_count);
    for (int32_t index = 0; index < description.partition_count; ++index)
      partitions[index] = format_as(TopicPartition{topic, index});
    ASSIGN_OR_RETURN(const SourcePositions positions,
                     sink->fetch_positions(options.group, partitions));
    const auto [previous_count, previous_stream] =
        std::exchange(registrations[topic], {description.partition_count, options.group});
    if (previous_stream == options.group) {
      if (positions.empty() || previous_count >= description.partition_count) continue;
      RETURN_IF_ERROR(initialize_positions(
          *sink, std::span(partitions).subspan(std::max<int64_t>(previous_count, 0))));
    } else if (has_default_group && positions.empty() && !previous_stream.empty()) {
      ASSIGN_OR_RETURN(const SourcePositions previous_positions,
                       sink->fetch_positions(previous_stream, partitions));
      if (previous_positions.empty()) continue;
      return make_error(
          ErrorCode::kInvalidArgument,
          "table {0:?} has the messages of topic {1:?} from stream {2:?}. To continue "
          "after them, pass --group {2:?}. To apply them again, pass --group {3:?}",
          table->name, topic, previous_stream, options.group);
    }
  }
  // A process that fences this commit stores its own registrations.
  RETURN_IF_ERROR(registry->commit_changes({}, registrations));
  return table;
}

}  // namespace nyala
