#include "tablet/transaction/row_marks.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <ranges>

#include "common/bytes.h"

namespace nyala {
namespace {

/// An owner gets no new priority for a key so soon after its last, so that it starves no other.
/// Above the backoff of a waiting owner.
constexpr Duration kMinPriorityInterval = std::chrono::milliseconds(200);

/// From an oversized transaction's last mark until the others may evict its protection.
constexpr Duration kHolderDuration = std::chrono::seconds(30);
/// Only so many of the newest marks can have priority, which bounds the cost of a vote.
constexpr size_t kMaxPriorityMarkCount = 2048;
/// Beyond this ratio of two lists' sizes, binary searches intersect them faster than a merge.
constexpr size_t kMaxMergedSizeRatio = 16;

/// A key's hash, and the key.
using KeyEntry = std::pair<uint64_t, std::string_view>;

/// Hashes are uniform, so a counting sort by their leading bits leaves about one entry per bucket.
void sort_by_hash(std::vector<KeyEntry>& entries) {
  if (entries.size() < 2) return;
  const int shift = std::countl_zero(entries.size());
  std::vector<uint32_t> offsets((UINT64_MAX >> shift) + 1);
  for (const KeyEntry& entry : entries) ++offsets[entry.first >> shift];
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
  std::vector<KeyEntry> sorted(entries.size());
  for (const KeyEntry& entry : entries) sorted[offsets[entry.first >> shift]++] = entry;
  for (uint32_t begin = 0; const uint32_t end : offsets) {
    if (end - begin > 1) std::sort(sorted.begin() + begin, sorted.begin() + end);
    begin = end;
  }
  entries = std::move(sorted);
}

OperationKind get_probed_kind(MarkIntent intent) {
  if (intent == MarkIntent::kNone) return OperationKind::kUpsert;
  return intent == MarkIntent::kDelete ? OperationKind::kDelete : OperationKind::kUpdate;
}

/// The spec of one OperationGroup, and its keys, which are decoded on demand.
class GroupKeys {
 public:
  explicit GroupKeys(const OperationGroup& group) : group_(group) {
    thread_local OperationReader reader;
    reader.reset_input(group.operations);
    if (!reader.advance_run()) return;
    request_ = reader.get_spec().mark;
    kind_ = is_probe() ? get_probed_kind(request_.intent) : reader.get_spec().kind;
  }

  const MarkRequest& get_request() const { return request_; }
  bool is_check() const { return request_.action == MarkAction::kCheck; }
  bool is_probe() const { return request_.action == MarkAction::kProbe; }
  bool is_mark() const {
    return request_.action >= MarkAction::kMarkExistence && request_.action < MarkAction::kRelease;
  }

  std::string_view get_first_key() { return load_keys().empty() ? "" : keys_.front().second; }

  uint64_t get_key_bits() {
    uint64_t key_bits = 0;
    for (const std::string_view key : load_keys() | std::views::values)
      key_bits |= get_key_bit(key);
    return key_bits;
  }

  std::optional<std::string_view> find_covered_key(const RowMark& mark) {
    const std::vector<KeyEntry>& keys = load_keys();
    auto key = keys.begin();
    auto hash = mark.key_hashes.begin();
    while (key != keys.end() && hash != mark.key_hashes.end()) {
      if (key->first == *hash) return key->second;
      const bool is_key_lower = key->first < *hash;
      if (keys.size() > kMaxMergedSizeRatio * mark.key_hashes.size() && is_key_lower) {
        key = std::ranges::lower_bound(key, keys.end(), *hash, {}, &KeyEntry::first);
      } else if (mark.key_hashes.size() > kMaxMergedSizeRatio * keys.size() && !is_key_lower) {
        hash = std::lower_bound(hash, mark.key_hashes.end(), key->first);
      } else {
        key += is_key_lower;
        hash += !is_key_lower;
      }
    }
    return std::nullopt;
  }

  /// Requires a check, and a `mark` after its write time.
  std::optional<std::string_view> find_conflicting_key(const RowMark& mark) {
    const bool covers_kind =
        mark.action == MarkAction::kMarkValues ||
        (mark.action == MarkAction::kMarkAbsence && kind_ != OperationKind::kUpdate) ||
        (mark.action == MarkAction::kMarkExistence && kind_ == OperationKind::kDelete);
    if (mark.owner_id == request_.owner_id || !covers_kind) return std::nullopt;
    return find_covered_key(mark);
  }

  RowMark make_mark(Timestamp timestamp, bool has_priority) {
    RowMark mark{.owner_id = request_.owner_id, .timestamp = timestamp, .action = request_.action};
    mark.key_hashes.assign_range(load_keys() | std::views::keys);
    if (mark.action == MarkAction::kMarkValues && has_priority)
      mark.priority_end_time = add_duration(timestamp, RowMarks::kInitialPriorityDuration);
    return mark;
  }

  RowRejection make_rejection(std::string_view key, RowOutcome outcome) const {
    return {group_.batch_index, std::string(key), outcome};
  }

 private:
  const std::vector<KeyEntry>& load_keys() {
    if (!keys_.empty()) return keys_;
    OperationReader reader;
    reader.reset_input(group_.operations);
    while (reader.advance_run()) {
      while (reader.advance_row())
        keys_.emplace_back(hash_bytes(reader.get_key()), reader.get_key());
    }
    sort_by_hash(keys_);
    return keys_;
  }

  const OperationGroup group_;
  MarkRequest request_;
  OperationKind kind_ = OperationKind::kUpdate;
  /// Sorted by hash.
  std::vector<KeyEntry> keys_;
};

auto view_newest_marks(auto& marks) {
  return marks | std::views::reverse | std::views::take(kMaxPriorityMarkCount);
}

auto view_marks_after(auto& marks, Timestamp timestamp) {
  return std::ranges::subrange(std::ranges::upper_bound(marks, timestamp, {}, &RowMark::timestamp),
                               marks.end());
}

/// Returns a key that another owner has just marked for a blind write, which a mark of values would
/// reject. Such marks have no priority, so that blind writes do not wait for each other.
std::optional<std::string_view> find_blind_key(GroupKeys& keys, const std::deque<RowMark>& marks,
                                               Timestamp timestamp) {
  const MarkRequest& request = keys.get_request();
  if (!request.can_wait || request.action != MarkAction::kMarkValues) return std::nullopt;
  for (const RowMark& mark : view_newest_marks(marks)) {
    if (add_duration(mark.timestamp, RowMarks::kInitialPriorityDuration) <= timestamp) break;
    if (mark.action != MarkAction::kMarkExistence || mark.is_released ||
        mark.owner_id == request.owner_id) {
      continue;
    }
    if (const auto key = keys.find_covered_key(mark)) return key;
  }
  return std::nullopt;
}

/// One rejection can give several owners priority for a key. The one whose priority ends last does
/// not wait, or they would all wait for each other.
bool has_higher_priority(const std::deque<RowMark>& marks, uint64_t owner_id, std::string_view key,
                         const RowMark& other) {
  return std::ranges::any_of(view_newest_marks(marks), [&](const RowMark& mark) {
    return mark.owner_id == owner_id &&
           std::tie(mark.priority_end_time, mark.timestamp) >
               std::tie(other.priority_end_time, other.timestamp) &&
           std::ranges::binary_search(mark.key_hashes, hash_bytes(key));
  });
}

/// An owner that waits for `keys` cannot commit its blind writes of them meanwhile.
void release_blind_marks(GroupKeys& keys, std::deque<RowMark>& marks, Timestamp timestamp) {
  for (RowMark& mark : view_newest_marks(marks)) {
    if (add_duration(mark.timestamp, RowMarks::kInitialPriorityDuration) <= timestamp) break;
    mark.is_released |= mark.owner_id == keys.get_request().owner_id &&
                        mark.action == MarkAction::kMarkExistence && keys.find_covered_key(mark);
  }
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

bool has_marking_group(std::string_view groups) {
  for (ByteReader reader(groups); !reader.is_at_end();) {
    if (GroupKeys(read_group(reader)).is_mark()) return true;
  }
  return false;
}

bool has_only_mark_groups(std::string_view groups) {
  thread_local OperationReader operations;
  for (ByteReader reader(groups); !reader.is_at_end();) {
    for (operations.reset_input(read_group(reader).operations); operations.advance_run();) {
      const WriteSpec& spec = operations.get_spec();
      if (spec.mark.action < MarkAction::kMarkExistence ||
          spec != WriteSpec{.kind = OperationKind::kUpdate,
                            .unchanged_since = spec.unchanged_since,
                            .mark = spec.mark}) {
        return false;
      }
      while (operations.advance_row()) {
      }
    }
  }
  return true;
}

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
}

void RowMarks::evict_mark(const std::deque<RowMark>::iterator& mark) {
  if (mark->owner_id != eviction_.owner_id) {
    eviction_.other_time =
        std::max(eviction_.other_time, std::min(eviction_.time, mark->timestamp));
  }
  if (mark->timestamp > eviction_.time) {
    eviction_.time = mark->timestamp;
    eviction_.owner_id = mark->owner_id;
  }
  size_bytes_ -= mark->get_size_bytes();
  marks_.erase(mark);
}

bool RowMarks::add_within_capacity(RowMark mark, const MarkRequest& request) {
  const Timestamp timestamp = mark.timestamp;
  const bool is_holder =
      eviction_.holder_end_time <= timestamp || eviction_.holder_id == request.owner_id;
  const uint64_t holder_id = is_holder ? request.owner_id : eviction_.holder_id;
  const Timestamp own_start_time = request.write_time ? request.write_time : timestamp;
  const Timestamp start_time = is_holder ? own_start_time : eviction_.holder_start_time;
  const auto find_victim = [&] {
    return std::ranges::find_if(marks_, [&](const RowMark& other) {
      return other.timestamp <= start_time || other.owner_id == holder_id;
    });
  };
  while (!is_holder && size_bytes_ + mark.get_size_bytes() > capacity_bytes_ && request.can_wait) {
    const auto victim = find_victim();
    if (victim == marks_.end()) return false;
    evict_mark(victim);
  }
  add_mark(std::move(mark));
  while (size_bytes_ > capacity_bytes_) {
    const auto victim = find_victim();
    // The remaining marks were added under a greater capacity.
    if (is_holder && victim == marks_.end()) break;
    if (is_holder && victim->timestamp > start_time) {
      eviction_.holder_id = holder_id;
      eviction_.holder_start_time = start_time;
      eviction_.holder_end_time = add_duration(timestamp, kHolderDuration);
    }
    evict_mark(victim == marks_.end() ? marks_.begin() : victim);
  }
  return true;
}

void RowMarks::remove_expired_marks(Timestamp log_time) {
  while (size_bytes_ > kMinSizeBytes &&
         add_duration(marks_.front().timestamp, kMaxAge) < log_time) {
    evict_mark(marks_.begin());
  }
}

void RowMarks::evict_oldest_marks(uint64_t max_bytes) {
  while (size_bytes_ > max_bytes) evict_mark(marks_.begin());
}

bool RowMarks::has_later_eviction(const MarkRequest& check) const {
  return (check.owner_id == eviction_.owner_id ? eviction_.other_time : eviction_.time) >
         check.write_time;
}

bool RowMarks::has_later_mark(const MarkRequest& check) const {
  return has_later_eviction(check) ||
         std::ranges::any_of(view_marks_after(marks_, check.write_time),
                             [&](const RowMark& mark) { return mark.owner_id != check.owner_id; });
}

RowMarks::CheckResult RowMarks::check_writes(std::string_view groups) const {
  for (ByteReader reader(groups); !reader.is_at_end();) {
    GroupKeys keys(read_group(reader));
    if (!keys.is_check()) continue;
    const MarkRequest& request = keys.get_request();
    if (has_later_eviction(request))
      return {keys.make_rejection(keys.get_first_key(), RowOutcome::kConflict), true};
    if (!has_later_mark(request)) return {.is_final = true};
    for (const RowMark& mark : view_marks_after(marks_, request.write_time)) {
      if (const auto key = keys.find_conflicting_key(mark))
        return {keys.make_rejection(*key, RowOutcome::kConflict), true};
    }
  }
  return {};
}

std::optional<RowRejection> RowMarks::check_probes(std::string_view groups,
                                                   Timestamp timestamp) const {
  std::optional<RowRejection> rejection;
  for (ByteReader reader(groups); !is_empty() && !reader.is_at_end();) {
    GroupKeys keys(read_group(reader));
    // A transaction with a probe has only probes.
    if (!keys.is_probe()) break;
    const MarkRequest& request = keys.get_request();
    if (has_later_eviction(request))
      return keys.make_rejection(keys.get_first_key(), RowOutcome::kConflict);
    for (const RowMark& mark : view_marks_after(marks_, request.write_time)) {
      const auto key = keys.find_conflicting_key(mark);
      if (!key) continue;
      // Each waiter's rejection would otherwise double the wait of the remaining ones.
      const Timestamp wait_end_time =
          std::min(mark.priority_end_time, add_duration(mark.timestamp, kInitialPriorityDuration));
      if (!request.can_wait || wait_end_time <= timestamp)
        return keys.make_rejection(*key, RowOutcome::kConflict);
      rejection = keys.make_rejection(*key, RowOutcome::kNotApplied);
    }
  }
  return rejection;
}

std::optional<RowRejection> RowMarks::record_vote(std::string_view groups, Timestamp timestamp) {
  std::optional<RowRejection> probe_rejection = check_probes(groups, timestamp);
  const bool has_conflict = probe_rejection || (!is_empty() && check_writes(groups).rejection);
  std::optional<uint64_t> writer_id;
  for (ByteReader reader(groups); !reader.is_at_end();) {
    GroupKeys keys(read_group(reader));
    const MarkRequest& request = keys.get_request();
    if (keys.is_check() || (keys.is_probe() && !request.can_wait)) {
      writer_id = request.owner_id;
      if (!has_conflict) continue;
      for (RowMark& mark : view_marks_after(marks_, request.write_time)) {
        if (keys.find_conflicting_key(mark)) extend_priority(mark, request.write_time, timestamp);
      }
    } else if (keys.is_mark()) {
      if (request.intent != MarkIntent::kNone)
        intents_.add_intent(request, keys.get_key_bits(), timestamp);
      bool has_priority = request.can_wait;
      for (const RowMark& mark : view_newest_marks(marks_)) {
        if (!request.can_wait ||
            add_duration(mark.priority_end_time, kMinPriorityInterval) <= timestamp)
          continue;
        const auto key = keys.find_covered_key(mark);
        if (!key) continue;
        if (mark.owner_id == request.owner_id) {
          has_priority &= mark.action == MarkAction::kNone;
        } else if (mark.priority_end_time > timestamp &&
                   !has_higher_priority(marks_, request.owner_id, *key, mark)) {
          release_blind_marks(keys, marks_, timestamp);
          return keys.make_rejection(*key, RowOutcome::kNotApplied);
        }
      }
      RowMark mark = keys.make_mark(timestamp, has_priority);
      const std::optional<std::string_view> blind_key = find_blind_key(keys, marks_, timestamp);
      // Its priority delays further blind writes, which would otherwise starve this owner.
      if (blind_key) mark.action = MarkAction::kNone;
      if (!add_within_capacity(std::move(mark), request) || blind_key) {
        return keys.make_rejection(blind_key.value_or(keys.get_first_key()),
                                   RowOutcome::kNotApplied);
      }
    }
  }
  if (!writer_id) return probe_rejection;
  for (RowMark& mark : view_newest_marks(marks_)) {
    if (mark.owner_id == *writer_id) mark.priority_end_time = {};
  }
  return probe_rejection;
}

void RowMarks::record_commit(std::string_view groups, Timestamp commit_time) {
  for (ByteReader reader(groups); !is_empty() && !reader.is_at_end();) {
    const MarkRequest request = GroupKeys(read_group(reader)).get_request();
    if (!is_release(request.action)) continue;
    // A transaction's releases are equal.
    return release_marks(request, commit_time);
  }
}

void RowMarks::release_marks(const MarkRequest& request, Timestamp commit_time) {
  intents_.release_owner(request.owner_id, commit_time);
  if (request.owner_id == eviction_.holder_id) eviction_.holder_end_time = {};
  const auto later_marks = view_marks_after(marks_, request.write_time);
  // The marks of the owner's failed attempts remain, but no retry needs their priority.
  const size_t mark_count = std::max(later_marks.size(), kMaxPriorityMarkCount);
  for (RowMark& mark : marks_ | std::views::reverse | std::views::take(mark_count)) {
    if (mark.owner_id != request.owner_id) continue;
    mark.priority_end_time = {};
    mark.is_released = true;
    if (request.action == MarkAction::kRemove && mark.timestamp > request.write_time)
      size_bytes_ -= mark.get_size_bytes();
  }
  if (request.action == MarkAction::kRemove) {
    marks_.erase(std::ranges::remove(later_marks, request.owner_id, &RowMark::owner_id).begin(),
                 marks_.end());
  }
}

}  // namespace nyala
