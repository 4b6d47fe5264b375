#include "ingest/kafka/unavailable_values.h"

#include <ranges>
#include <set>

#include "client/tombstones.h"

namespace nyala {
namespace {

/// The number of offsets that a search reads at a time.
constexpr int64_t kSearchOffsetCount = 2'000;

struct Change {
  const KafkaMessage* message = nullptr;
  const ChangeGroup* group = nullptr;
  size_t row = 0;
};

TopicPartition get_partition(const KafkaMessage& message) {
  return {std::string(message.get_topic()), message.get_partition()};
}

}  // namespace

Result<RecoveredValues> UnavailableValueFinder::find_values(std::span<const KafkaMessage> messages,
                                                            const ChangeBuffer& changes,
                                                            const KafkaPositions& positions) {
  RecoveredValues result;
  std::map<TopicPartition, PendingUpdates> partitions;
  for (const ChangeGroup& group : changes.get_groups()) {
    if (!group.requires_existing_rows) continue;
    for (size_t row = 0; row < group.batch.rows.row_count; ++row) {
      const KafkaMessage& message = messages[group.source_indexes[row]];
      const TopicPartition partition = get_partition(message);
      const std::optional<int64_t> version = group.find_version(row);
      if (!version || !positions.at(partition).traits.omits_deletion_versions) continue;
      partitions[partition].emplace(
          encode_key(group.batch.rows, *group.table, row),
          Update{group.source_indexes[row], message.get_offset(), *version});
    }
  }
  for (auto& [partition, updates] : partitions) {
    RETURN_IF_ERROR(remove_unaffected_updates(changes, updates));
    collect_values(partition, messages, changes, updates, result);
    if (updates.empty()) continue;
    const int64_t end_offset = std::ranges::find(messages, partition, get_partition)->get_offset();
    const Result<void> searched =
        search_partition(partition, end_offset, positions.at(partition).traits, updates, result);
    // Kafka may have removed the messages meanwhile.
    if (!searched && searched.error().code != ErrorCode::kNotFound) RETURN_IF_ERROR(searched);
  }
  return result;
}

Result<void> UnavailableValueFinder::remove_unaffected_updates(const ChangeBuffer& changes,
                                                               PendingUpdates& updates) {
  const Table& table = *target_.table;
  ASSIGN_OR_RETURN(ScanPlan plan,
                   make_projection_plan(table.schema, list_tombstone_columns(table.schema)));
  const std::set<std::string> keys(std::from_range, updates | std::views::keys);
  plan.keys.emplace(std::from_range, keys);
  ASSIGN_OR_RETURN(const ScanResult tombstones, sink_.retry_operation([&] {
    return sink_.get_client().collect_rows(target_.table, plan, {.changes = kAllTombstones});
  }));
  std::map<std::string, int64_t> versions;
  for (const ColumnBatch& rows : tombstones.batches) {
    for (size_t row = 0; row < rows.row_count; ++row) {
      versions[encode_key(rows, table, row)] =
          rows.columns[table.schema.key_columns.size()].get_int64(row);
    }
  }
  for (const ChangeGroup& group : changes.get_groups()) {
    if (group.table != target_.table || group.batch.spec.kind != OperationKind::kDelete) continue;
    for (size_t row = 0; row < group.batch.rows.row_count; ++row)
      versions[encode_key(group.batch.rows, table, row)] = INT64_MAX;
  }
  std::erase_if(updates, [&](const auto& entry) {
    const auto tombstone = versions.find(entry.first);
    return tombstone == versions.end() || tombstone->second < entry.second.version;
  });
  return {};
}

void UnavailableValueFinder::collect_values(const TopicPartition& partition,
                                            std::span<const KafkaMessage> messages,
                                            const ChangeBuffer& changes, PendingUpdates& updates,
                                            RecoveredValues& result) const {
  std::map<std::string, std::vector<Change>> histories;
  for (const ChangeGroup& group : changes.get_groups()) {
    if (group.table != target_.table) continue;
    for (size_t row = 0; row < group.batch.rows.row_count; ++row) {
      const KafkaMessage& message = messages[group.source_indexes[row]];
      const std::string key = encode_key(group.batch.rows, *group.table, row);
      if (updates.contains(key) && get_partition(message) == partition)
        histories[key].push_back({&message, &group, row});
    }
  }
  // Returns true if the search for `update` has ended.
  const auto follow_history = [&](const std::string& key, Update& update) {
    for (const auto& [message, group, row] : histories[key] | std::views::reverse) {
      if (message->get_offset() >= update.offset) continue;
      if (group->batch.spec.kind == OperationKind::kDelete) return true;
      for (const auto& [index, column] :
           std::views::zip(group->column_indexes, group->batch.rows.columns)) {
        if (!update.values.contains(index))
          update.values[index] = copy_value(column.get_value(row));
      }
      if (group->requires_existing_rows) continue;
      result[update.message_index] = std::move(update.values);
      return true;
    }
    return false;
  };
  for (auto entry = updates.begin(); entry != updates.end();)
    entry = follow_history(entry->first, entry->second) ? updates.erase(entry) : std::next(entry);
}

Result<void> UnavailableValueFinder::search_partition(const TopicPartition& partition,
                                                      int64_t end_offset, ProducerTraits traits,
                                                      PendingUpdates& updates,
                                                      RecoveredValues& result) const {
  ASSIGN_OR_RETURN(const auto consumer, KafkaConsumer::create_consumer(context_, properties_, {}));
  ASSIGN_OR_RETURN(const int64_t earliest_offset, consumer->fetch_earliest_offset(partition));
  MessageDecoder decoder(target_, options_);
  while (!updates.empty() && end_offset > earliest_offset) {
    const int64_t start_offset = std::max(earliest_offset, end_offset - kSearchOffsetCount);
    ASSIGN_OR_RETURN(const std::vector<KafkaMessage> messages,
                     consumer->read_messages(partition, start_offset, end_offset));
    ChangeBuffer changes;
    // An invalid message has not changed its row.
    for (const auto& [index, message] : std::views::enumerate(messages))
      std::ignore = decoder.decode_message(message, index, traits, changes);
    collect_values(partition, messages, changes, updates, result);
    end_offset = start_offset;
  }
  return {};
}

}  // namespace nyala
