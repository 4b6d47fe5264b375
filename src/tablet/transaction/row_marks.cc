#include "tablet/transaction/row_marks.h"

#include <algorithm>
#include <ranges>

#include "common/bytes.h"

namespace nyala {
namespace {

/// An owner gets no new priority for a key so soon after its last, so that it starves no other.
/// Above the backoff of a waiting owner.
constexpr Duration kMinPriorityInterval = std::chrono::milliseconds(200);

/// The spec of one OperationGroup, and its keys, which are decoded on demand.
class GroupKeys {
 public:
  explicit GroupKeys(const OperationGroup& group) : group_(group) {
    thread_local OperationReader reader;
    reader.reset_input(group.operations);
    if (!reader.advance_run()) return;
    request_ = reader.get_spec().mark;
    is_deletion_ = reader.get_spec().kind == OperationKind::kDelete;
  }

  const MarkRequest& get_request() const { return request_; }
  bool is_check() const { return request_.action == MarkAction::kCheck; }
  bool is_mark() const {
    return request_.action == MarkAction::kMarkExistence ||
           request_.action == MarkAction::kMarkValues;
  }
  std::string_view get_first_key() { return load_keys().empty() ? "" : keys_.front().second; }

  std::optional<std::string_view> find_covered_key(const RowMark& mark) {
    if (mark.key_hashes.size() < load_keys().size()) {
      for (const uint64_t hash : mark.key_hashes) {
        const auto entry = std::ranges::lower_bound(keys_, hash, {}, &KeyEntry::first);
        if (entry != keys_.end() && entry->first == hash) return entry->second;
      }
      return std::nullopt;
    }
    for (const auto& [hash, key] : load_keys()) {
      if (std::ranges::binary_search(mark.key_hashes, hash)) return key;
    }
    return std::nullopt;
  }

  /// Requires a check, and a `mark` after its write time.
  std::optional<std::string_view> find_conflicting_key(const RowMark& mark) {
    if (mark.owner_id == request_.owner_id || !(mark.covers_values || is_deletion_))
      return std::nullopt;
    return find_covered_key(mark);
  }

  RowMark make_mark(Timestamp timestamp, bool has_priority) {
    RowMark mark{.owner_id = request_.owner_id,
                 .timestamp = timestamp,
                 .covers_values = request_.action == MarkAction::kMarkValues};
    mark.key_hashes.assign_range(load_keys() | std::views::keys);
    if (mark.covers_values && has_priority)
      mark.priority_end_time = add_duration(timestamp, RowMarks::kInitialPriorityDuration);
    return mark;
  }

  RowRejection make_rejection(std::string_view key, RowOutcome outcome) const {
    return {group_.batch_index, std::string(key), outcome};
  }

 private:
  using KeyEntry = std::pair<uint64_t, std::string_view>;

  const std::vector<KeyEntry>& load_keys() {
    if (!keys_.empty()) return keys_;
    OperationReader reader;
    reader.reset_input(group_.operations);
    while (reader.advance_run()) {
      while (reader.advance_row())
        keys_.emplace_back(hash_bytes(reader.get_key()), reader.get_key());
    }
    std::ranges::sort(keys_);
    return keys_;
  }

  const OperationGroup group_;
  MarkRequest request_;
  bool is_deletion_ = false;
  /// Sorted by hash.
  std::vector<KeyEntry> keys_;
};

auto view_marks_after(auto& marks, Timestamp timestamp) {
  return std::ranges::subrange(std::ranges::upper_bound(marks, timestamp, {}, &RowMark::timestamp),
                               marks.end());
}

/// The retry of a rejected transaction would reject the mark's owner in turn. So that owner gets
/// priority for twice as long as the rejected write was uncommitted.
void extend_priority(RowMark& mark, Timestamp write_time, Timestamp timestamp) {
  if (mark.is_released || write_time >= timestamp) return;
  const Timestamp end_time{
      timestamp.value + 2 * std::min(timestamp.value - write_time.value,
                                     add_duration({}, RowMarks::kMaxPriorityDuration / 2).value)};
  mark.priority_end_time = std::max(mark.priority_end_time, end_time);
}

}  // namespace

size_t RowMark::get_size_bytes() const {
  // Eviction is replicated, so it must not depend on sizeof.
  constexpr size_t kFixedBytes = 120;
  return kFixedBytes + key_hashes.size() * sizeof(uint64_t);
}

void RowMarks::add_mark(RowMark mark) {
  size_bytes_ += mark.get_size_bytes();
  // Work of one tablet votes when it executes, which can follow a prepare with a later timestamp.
  const auto position = view_marks_after(marks_, mark.timestamp).begin();
  marks_.insert(position, std::move(mark));
  while (size_bytes_ > kMaxSizeBytes) remove_oldest_mark();
}

void RowMarks::remove_oldest_mark() {
  size_bytes_ -= marks_.front().get_size_bytes();
  marks_.pop_front();
}

void RowMarks::remove_expired_marks(Timestamp log_time) {
  while (!marks_.empty() && add_duration(marks_.front().timestamp, kMaxAge) < log_time) {
    expired_time_ = std::max(expired_time_, marks_.front().timestamp);
    remove_oldest_mark();
  }
}

RowMarks::CheckResult RowMarks::check_writes(std::string_view groups) const {
  for (ByteReader reader(groups); !reader.is_at_end();) {
    GroupKeys keys(read_group(reader));
    if (!keys.is_check()) continue;
    const MarkRequest& request = keys.get_request();
    if (expired_time_ > request.write_time)
      return {keys.make_rejection(keys.get_first_key(), RowOutcome::kConflict), true};
    bool has_later_mark = false;
    for (const RowMark& mark : view_marks_after(marks_, request.write_time)) {
      has_later_mark |= mark.owner_id != request.owner_id;
      if (const auto key = keys.find_conflicting_key(mark))
        return {keys.make_rejection(*key, RowOutcome::kConflict), true};
    }
    if (!has_later_mark) return {.is_final = true};
  }
  return {};
}

std::optional<RowRejection> RowMarks::record_vote(std::string_view groups, Timestamp timestamp) {
  const bool has_conflict = !is_empty() && check_writes(groups).rejection;
  std::optional<uint64_t> writer_id;
  for (ByteReader reader(groups); !reader.is_at_end();) {
    GroupKeys keys(read_group(reader));
    const MarkRequest& request = keys.get_request();
    if (keys.is_check()) {
      writer_id = request.owner_id;
      if (!has_conflict) continue;
      for (RowMark& mark : view_marks_after(marks_, request.write_time)) {
        if (keys.find_conflicting_key(mark)) extend_priority(mark, request.write_time, timestamp);
      }
    } else if (keys.is_mark()) {
      bool has_priority = request.can_wait;
      for (const RowMark& mark : marks_) {
        if (!request.can_wait ||
            add_duration(mark.priority_end_time, kMinPriorityInterval) <= timestamp)
          continue;
        const auto key = keys.find_covered_key(mark);
        if (!key) continue;
        if (mark.owner_id == request.owner_id) {
          has_priority = false;
        } else if (mark.priority_end_time > timestamp) {
          return keys.make_rejection(*key, RowOutcome::kNotApplied);
        }
      }
      add_mark(keys.make_mark(timestamp, has_priority));
    }
  }
  if (!writer_id) return std::nullopt;
  for (RowMark& mark : marks_) {
    if (mark.owner_id == *writer_id) mark.priority_end_time = {};
  }
  return std::nullopt;
}

void RowMarks::record_commit(std::string_view groups) {
  for (ByteReader reader(groups); !marks_.empty() && !reader.is_at_end();) {
    const MarkRequest request = GroupKeys(read_group(reader)).get_request();
    if (request.action < MarkAction::kRelease) continue;
    const auto later_marks = view_marks_after(marks_, request.write_time);
    for (RowMark& mark : later_marks) {
      if (mark.owner_id != request.owner_id) continue;
      mark.priority_end_time = {};
      mark.is_released = true;
      if (request.action == MarkAction::kRemove) size_bytes_ -= mark.get_size_bytes();
    }
    if (request.action == MarkAction::kRemove) {
      marks_.erase(std::ranges::remove(later_marks, request.owner_id, &RowMark::owner_id).begin(),
                   marks_.end());
    }
    // A transaction's releases are equal.
    return;
  }
}

}  // namespace nyala
