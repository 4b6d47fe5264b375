#include "ingest/kafka/stream_registration.h"

#include <absl/strings/numbers.h>

#include <ranges>

#include "ingest/kafka/kafka_position.h"
#include "ingest/kafka/table_history.h"
#include "interchange/table_names.h"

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

/// Fails if the table has messages of `partitions` from the default stream of a former name, unless
/// it has `positions` of its own too.
Result<void> check_former_streams(ChangeSink& sink, const std::string& stream_name,
                                  const Table& table, std::span<const std::string> partitions,
                                  const SourcePositions& positions) {
  std::set<uint64_t> target_ids;
  for (const SourcePosition& stored : positions | std::views::values) {
    ASSIGN_OR_RETURN(const KafkaPosition position, decode_kafka_position(stored));
    target_ids.insert(position.target.table_id);
  }
  if (target_ids.contains(table.id.value) || target_ids == std::set<uint64_t>{0}) return {};
  ASSIGN_OR_RETURN(const TableHistory history, TableHistory::fetch_history(sink));
  if (std::ranges::any_of(history.list_ids(table.id.value),
                          [&](uint64_t id) { return target_ids.contains(id); })) {
    return {};
  }
  for (const std::string& name : history.list_names(table.id.value)) {
    const std::string former_stream = make_default_group(name);
    if (former_stream == stream_name) continue;
    ASSIGN_OR_RETURN(const SourcePositions former_positions,
                     sink.fetch_positions(former_stream, partitions));
    if (former_positions.empty()) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "table {0:?} was named {1:?}, and stream {2:?} has its position of {3}. To "
                      "continue there, pass --group {2:?}. Otherwise pass --group {4:?}",
                      table.name, name, former_stream, former_positions.begin()->first,
                      stream_name);
  }
  return {};
}

}  // namespace

std::string make_default_group(std::string_view table_name) {
  return "nyala." + remove_public_schema(table_name);
}

Result<void> register_stream(const IngestContext& context, const KafkaOptions& options,
                             const KafkaProperties& properties, bool has_default_group) {
  ASSIGN_OR_RETURN(const auto sink, ChangeSink::create_sink(context, options.group));
  ASSIGN_OR_RETURN(const TableHandle table, sink->open_table(options.table_name));
  // Its partitions are topics, and its states are partition counts.
  ASSIGN_OR_RETURN(const auto registry,
                   ChangeSink::create_sink(context, "kafka_topics:" + options.group));
  ASSIGN_OR_RETURN(const auto consumer, KafkaConsumer::create_consumer(context, properties, {}));
  ASSIGN_OR_RETURN(SourcePositions registrations, registry->claim_partitions(options.topics));
  for (const std::string& topic : options.topics) {
    ASSIGN_OR_RETURN(const TopicDescription description, consumer->fetch_topic_description(topic));
    std::vector<std::string> partitions(description.partition_count);
    for (int32_t index = 0; index < description.partition_count; ++index)
      partitions[index] = format_as(TopicPartition{topic, index});
    ASSIGN_OR_RETURN(const SourcePositions positions,
                     sink->fetch_positions(options.group, partitions));
    if (has_default_group)
      RETURN_IF_ERROR(check_former_streams(*sink, options.group, *table, partitions, positions));
    std::string& count_text = registrations[topic].state;
    if (size_t previous_count = 0; !positions.empty() &&
                                   absl::SimpleAtoi(count_text, &previous_count) &&
                                   previous_count < partitions.size()) {
      RETURN_IF_ERROR(initialize_positions(*sink, std::span(partitions).subspan(previous_count)));
    }
    count_text = std::to_string(partitions.size());
  }
  // A process that fences this commit stores its own registrations.
  RETURN_IF_ERROR(registry->commit_changes({}, registrations));
  return {};
}

}  // namespace nyala
