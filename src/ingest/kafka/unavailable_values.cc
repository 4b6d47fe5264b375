#include "ingest/kafka/unavailable_values.h"

#include <ranges>

namespace nyala {
namespace {

struct Change {
  const KafkaMessage* message = nullptr;
  const ChangeGroup* group = nullptr;
  size_t row = 0;
};

struct Update {
  uint32_t message_index = 0;
  int64_t offset = 0;
  int64_t version = 0;
  ColumnValues values;
};
/// Those of one partition that still lack values, by their encoded key.
using PendingUpdates = std::multimap<std::string, Update>;

/// Removes the `updates` whose key has neither a tombstone of at least their version, nor a
/// deletion in `changes`. Searching for those could read the whole partition.
Result<void> remove_unaffected_updates(const ChangeHistory& history, const ChangeBuffer& changes,
                                       PendingUpdates& updates) {
  ASSIGN_OR_RETURN(auto versions,
                   history.fetch_tombstone_versions({std::from_range, updates | std::views::keys}));
  for (const ChangeGroup& group : changes.get_groups()) {
    if (group.table != history.get_table() || group.batch.spec.kind != OperationKind::kDelete)
      continue;
    for (size_t row = 0; row < group.batch.rows.row_count; ++row)
      versions[encode_key(group.batch.rows, *group.table, row)] = INT64_MAX;
  }
  std::erase_if(updates, [&](const auto& entry) {
    const auto tombstone = versions.find(entry.first);
    return tombstone == versions.end() || tombstone->second < entry.second.version;
  });
  return {};
}

/// Takes values from the changes of `partition`, from the last to the first. Moves each update that
/// reaches a complete row to `result`, and removes each that reaches a deletion.
void collect_values(const TableHandle& table, const TopicPartition& partition,
                    std::span<const KafkaMessage> messages, const ChangeBuffer& changes,
                    PendingUpdates& updates, RecoveredValues& result) {
  std::map<std::string, std::vector<Change>> histories;
  for (const ChangeGroup& group : changes.get_groups()) {
    if (group.table != table) continue;
    for (size_t row = 0; row < group.batch.rows.row_count; ++row) {
      const KafkaMessage& message = messages[group.source_indexes[row]];
      const std::string key = encode_key(group.batch.rows, *group.table, row);
      if (updates.contains(key) && get_topic_partition(message) == partition)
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

}  // namespace

Result<RecoveredValues> find_unavailable_values(const ChangeHistory& history,
                                                std::span<const KafkaMessage> messages,
                                                const ChangeBuffer& changes,
                                                const KafkaPositions& positions) {
  RecoveredValues result;
  std::map<TopicPartition, PendingUpdates> partitions;
  for (const ChangeGroup& group : changes.get_groups()) {
    if (!group.requires_existing_rows) continue;
    for (size_t row = 0; row < group.batch.rows.row_count; ++row) {
      const KafkaMessage& message = messages[group.source_indexes[row]];
      const TopicPartition partition = get_topic_partition(message);
      const std::optional<int64_t> version = group.find_version(row);
      if (!version || !positions.at(partition).traits.omits_deletion_versions) continue;
      partitions[partition].emplace(
          encode_key(group.batch.rows, *group.table, row),
          Update{group.source_indexes[row], message.get_offset(), *version});
    }
  }
  for (auto& [partition, updates] : partitions) {
    RETURN_IF_ERROR(remove_unaffected_updates(history, changes, updates));
    const auto visit_messages = [&](std::span<const KafkaMessage> run,
                                    const ChangeBuffer& run_changes) {
      collect_values(history.get_table(), partition, run, run_changes, updates, result);
      return !updates.empty();
    };
    if (!visit_messages(messages, changes)) continue;
    const int64_t end_offset =
        std::ranges::find(messages, partition, get_topic_partition)->get_offset();
    RETURN_IF_ERROR(history.search_partition(partition, end_offset, positions.at(partition).traits,
                                             visit_messages));
  }
  return result;
}

}  // namespace nyala
