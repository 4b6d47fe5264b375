#include "ingest/kafka/change_history.h"

#include <ranges>

#include "client/tombstones.h"

namespace nyala {
namespace {

/// The numbers of offsets that a search reads at a time. A run doubles while it stays small.
constexpr int64_t kFirstRunOffsetCount = 2'000;
constexpr int64_t kMaxRunOffsetCount = 32'000;
constexpr size_t kSmallRunBytes = 4 << 20;

}  // namespace

TopicPartition get_topic_partition(const KafkaMessage& message) {
  return {std::string(message.get_topic()), message.get_partition()};
}

Result<ChangeHistory::KeyVersions> ChangeHistory::fetch_row_versions(
    const std::set<std::string>& keys) const {
  return fetch_versions(keys, {});
}

Result<ChangeHistory::KeyVersions> ChangeHistory::fetch_tombstone_versions(
    const std::set<std::string>& keys) const {
  return fetch_versions(keys, {.changes = kAllTombstones});
}

Result<ChangeHistory::KeyVersions> ChangeHistory::fetch_versions(const std::set<std::string>& keys,
                                                                 const ScanOptions& options) const {
  const Table& table = *target_.table;
  ASSIGN_OR_RETURN(ScanPlan plan,
                   make_projection_plan(table.schema, list_tombstone_columns(table.schema)));
  plan.keys.emplace(std::from_range, keys);
  ASSIGN_OR_RETURN(const ScanResult result, sink_.retry_operation([&] {
    return sink_.get_client().collect_rows(target_.table, plan, options);
  }));
  KeyVersions versions;
  for (const ColumnBatch& rows : result.batches) {
    for (size_t row = 0; row < rows.row_count; ++row) {
      versions[encode_key(rows, table, row)] =
          rows.columns[table.schema.key_columns.size()].get_int64(row);
    }
  }
  return versions;
}

Result<void> ChangeHistory::search_partition(const TopicPartition& partition, int64_t end_offset,
                                             ProducerTraits traits, Visitor visit) const {
  ASSIGN_OR_RETURN(const auto consumer, KafkaConsumer::create_consumer(context_, properties_, {}));
  ASSIGN_OR_RETURN(const int64_t earliest_offset, consumer->fetch_earliest_offset(partition));
  MessageDecoder decoder(target_, options_);
  for (int64_t offset_count = kFirstRunOffsetCount; end_offset > earliest_offset;) {
    const int64_t start_offset = std::max(earliest_offset, end_offset - offset_count);
    const auto messages = consumer->read_messages(partition, start_offset, end_offset);
    // Kafka has removed the messages meanwhile.
    if (!messages && messages.error().code == ErrorCode::kNotFound) return {};
    if (!messages) return std::unexpected(messages.error());
    ChangeBuffer changes;
    size_t size_bytes = 0;
    for (const auto& [index, message] : std::views::enumerate(*messages)) {
      // An invalid message has not changed its row.
      std::ignore = decoder.decode_message(message, index, traits, changes);
      size_bytes += message.get_size_bytes();
    }
    if (!visit(*messages, changes)) return {};
    end_offset = start_offset;
    offset_count = size_bytes < kSmallRunBytes ? std::min(2 * offset_count, kMaxRunOffsetCount)
                                               : std::max(offset_count / 2, kFirstRunOffsetCount);
  }
  return {};
}

}  // namespace nyala
