#include "ingest/kafka/late_copies.h"

#include <ranges>

namespace nyala {
namespace {

/// The largest number of offsets between a write and its first copy that a search covers.
constexpr int64_t kMaxCopyDistance = 1'000'000;
/// The least number of offsets before the first copy that a search covers. Other producers'
/// messages can lie between two events, and not between their repetitions.
constexpr int64_t kMinDeletionDistance = 100'000;

struct Change {
  int64_t offset = 0;
  uint32_t message_index = 0;
  std::string key;
  bool is_deletion = false;
  std::optional<int64_t> version;
};

/// Returns the changes of `partition` by ascending offset.
std::vector<Change> list_changes(const TableHandle& table, const TopicPartition& partition,
                                 std::span<const KafkaMessage> messages,
                                 const ChangeBuffer& changes) {
  std::vector<Change> result;
  for (const ChangeGroup& group : changes.get_groups()) {
    if (group.table != table) continue;
    for (const auto [row, index] : std::views::enumerate(group.source_indexes)) {
      const KafkaMessage& message = messages[index];
      if (get_topic_partition(message) != partition) continue;
      result.push_back({message.get_offset(), index, encode_key(group.batch.rows, *table, row),
                        group.batch.spec.kind == OperationKind::kDelete, group.find_version(row)});
    }
  }
  std::ranges::sort(result, {}, &Change::offset);
  return result;
}

/// Returns the writes in `changes` that may meet a tombstone of their own version.
Result<std::vector<Change>> find_tied_writes(const ChangeHistory& history,
                                             const std::vector<Change>& changes) {
  const std::set<std::string> keys(std::from_range, changes | std::views::transform(&Change::key));
  ASSIGN_OR_RETURN(const auto tombstones, history.fetch_tombstone_versions(keys));
  ASSIGN_OR_RETURN(const auto rows, history.fetch_row_versions(keys));
  std::set<std::pair<std::string, int64_t>> used_versions(std::from_range, rows);
  used_versions.insert_range(tombstones);
  std::set<std::string> deleted_keys(std::from_range, tombstones | std::views::keys);
  std::vector<Change> writes;
  for (const Change& change : changes) {
    if (change.is_deletion) {
      deleted_keys.insert(change.key);
    } else if (change.version && !used_versions.emplace(change.key, *change.version).second &&
               deleted_keys.contains(change.key)) {
      writes.push_back(change);
    }
  }
  return writes;
}

/// Follows one partition backwards from some of its writes.
class CopySearch {
 public:
  CopySearch(const TableHandle& table, const TopicPartition& partition,
             const std::vector<Change>& writes, std::set<uint32_t>& late_indexes)
      : table_(table), partition_(partition), late_indexes_(late_indexes) {
    for (const Change& write : writes) traces_.emplace(write.key, Trace{write});
  }

  /// Requires that `messages` directly precede those of the previous call. Returns true if a write
  /// is still undecided.
  bool visit_messages(std::span<const KafkaMessage> messages, const ChangeBuffer& changes) {
    for (const KafkaMessage& message : messages | std::views::reverse) {
      if (get_topic_partition(message) != partition_) continue;
      if (message.get_offset() + 1 != first_offset_) gap_ends_.insert(first_offset_);
      first_offset_ = message.get_offset();
    }
    for (const Change& change :
         list_changes(table_, partition_, messages, changes) | std::views::reverse) {
      for (auto [entry, end] = traces_.equal_range(change.key); entry != end;)
        entry = follow_change(change, entry->second) ? std::next(entry) : traces_.erase(entry);
    }
    std::erase_if(traces_, [&](const auto& entry) { return try_decide(entry.second); });
    return !traces_.empty();
  }

  int64_t get_first_offset() const { return first_offset_; }

 private:
  struct Trace {
    Change write;
    /// Of the key's last deletion without a version before the write.
    std::optional<int64_t> deletion_offset;
    /// Of the earliest known copy of the write, before that deletion.
    std::optional<int64_t> copy_offset;
  };

  /// Returns false if `change` may be the deletion that the trace's own repeats.
  static bool follow_change(const Change& change, Trace& trace) {
    if (change.offset >= trace.write.offset) return true;
    if (change.is_deletion && !change.version) {
      if (!trace.deletion_offset) trace.deletion_offset = change.offset;
      return !trace.copy_offset;
    }
    if (!change.is_deletion && trace.deletion_offset && change.version == trace.write.version)
      trace.copy_offset = change.offset;
    return true;
  }

  bool try_decide(const Trace& trace) {
    if (!trace.copy_offset) return trace.write.offset - first_offset_ > kMaxCopyDistance;
    // One producer repeats its events at their former distance.
    const int64_t distance =
        std::max(kMinDeletionDistance, 2 * (trace.write.offset - *trace.deletion_offset));
    const int64_t start_offset = std::max<int64_t>(*trace.copy_offset - distance, 0);
    // A compaction may have removed the earlier deletion.
    if (gap_ends_.upper_bound(start_offset) != gap_ends_.upper_bound(*trace.copy_offset))
      return true;
    if (first_offset_ > start_offset) return false;
    late_indexes_.insert(trace.write.message_index);
    return true;
  }

  const TableHandle& table_;
  const TopicPartition& partition_;
  std::set<uint32_t>& late_indexes_;
  /// Those of the undecided writes, by their key.
  std::multimap<std::string, Trace> traces_;
  int64_t first_offset_ = INT64_MAX;
  /// The visited offsets whose predecessor has no message.
  std::set<int64_t> gap_ends_;
};

}  // namespace

Result<std::set<uint32_t>> find_late_copies(const ChangeHistory& history,
                                            std::span<const KafkaMessage> messages,
                                            const ChangeBuffer& changes,
                                            const KafkaPositions& positions) {
  std::set<uint32_t> late_indexes;
  for (const auto& [partition, position] : positions) {
    if (!position.traits.omits_deletion_versions) continue;
    const std::vector<Change> own_changes =
        list_changes(history.get_table(), partition, messages, changes);
    if (own_changes.empty()) continue;
    ASSIGN_OR_RETURN(const std::vector<Change> writes, find_tied_writes(history, own_changes));
    CopySearch search(history.get_table(), partition, writes, late_indexes);
    if (!search.visit_messages(messages, changes)) continue;
    RETURN_IF_ERROR(
        history.search_partition(partition, search.get_first_offset(), position.traits,
                                 std::bind_front(&CopySearch::visit_messages, &search)));
  }
  return late_indexes;
}

}  // namespace nyala
