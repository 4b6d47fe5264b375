#include "protocol/read_write_set.h"

#include <algorithm>

#include "protocol/transaction_protocol.h"

namespace nyala {
namespace {

/// The first byte of an encoded set, apart from 0 for listed keys and 1 for all keys.
constexpr uint8_t kIntervalForm = 2;
// The byte after the hash of a listed key.
constexpr uint8_t kCheckedFlag = 1;
constexpr uint8_t kSharableFlag = 2;

}  // namespace

void KeyInterval::add_key(std::string_view key) {
  if (first_key.empty() || key < first_key) first_key = key;
  if (key > last_key) last_key = key;
}

bool KeyInterval::contains_any_key(std::string_view operations) const {
  thread_local OperationReader reader;
  for (reader.reset_input(operations); reader.advance_run();) {
    while (reader.advance_row()) {
      if (contains_key(reader.get_key())) return true;
    }
  }
  return false;
}

void StagedSummary::add_groups(std::string_view groups) {
  OperationReader operations;
  for (ByteReader reader(groups); !reader.is_at_end();) {
    for (operations.reset_input(read_group(reader).operations); operations.advance_run();) {
      const WriteSpec& spec = operations.get_spec();
      if (!first_check && spec.mark.action == MarkAction::kCheck) first_check = spec.mark;
      if (is_release(spec.mark.action)) {
        has_unequal_releases |= release && *release != spec.mark;
        release = spec.mark;
      }
      checks_locks |= spec.checks_locks;
      max_compared_time = std::max({max_compared_time, spec.unchanged_since, spec.inserted_by});
      while (operations.advance_row()) keys.add_key(operations.get_key());
    }
  }
}

bool can_share_keys(const WriteSpec& spec) {
  return (spec.kind == OperationKind::kUpsert || spec.kind == OperationKind::kUpdate) &&
         spec.program.empty() && !spec.checks_locks && spec.mark.action <= MarkAction::kCheck;
}

void ReadWriteSet::add_operations(std::string_view operations, bool is_checked, bool commutes) {
  has_checked_key_ |= is_checked;
  has_commuting_key_ |= is_checked && commutes;
  if (has_all_keys_) return;
  operations_.push_back(operations);
  OperationReader reader;
  reader.reset_input(operations);
  while (reader.advance_run()) {
    const bool is_sharable = (!is_checked || commutes) && can_share_keys(reader.get_spec());
    while (reader.advance_row()) {
      KeyUse& use = keys_[hash_bytes(reader.get_key())];
      use.is_checked |= is_checked;
      use.is_sharable &= is_sharable;
    }
  }
}

void ReadWriteSet::add_groups(std::string_view groups) {
  for (ByteReader reader(groups); !reader.is_at_end();) {
    const OperationGroup group = read_group(reader);
    add_operations(group.operations, group.allowed_outcomes.has_value(), group.commutes);
  }
}

void ReadWriteSet::add_all_keys(bool is_checked, std::optional<KeyInterval> interval) {
  interval_ = std::move(interval);
  has_all_keys_ = true;
  has_checked_key_ |= is_checked;
  keys_.clear();
}

bool ReadWriteSet::may_use_interval(const KeyInterval& interval) const {
  if (interval_)
    return interval_->first_key <= interval.last_key && interval.first_key <= interval_->last_key;
  return has_all_keys_ || operations_.empty() ||
         std::ranges::any_of(operations_, [&](std::string_view operations) {
           return interval.contains_any_key(operations);
         });
}

bool ReadWriteSet::has_matching_key(const ReadWriteSet& other, const auto& predicate) const {
  const bool is_smaller = keys_.size() <= other.keys_.size();
  const auto& searched_keys = is_smaller ? other.keys_ : keys_;
  return std::ranges::any_of(is_smaller ? keys_ : other.keys_, [&](const auto& key) {
    if (is_smaller && !key.second.is_checked) return false;
    const auto found = searched_keys.find(key.first);
    return found != searched_keys.end() && (is_smaller || found->second.is_checked) &&
           predicate(key.first, key.second.is_sharable && found->second.is_sharable);
  });
}

bool ReadWriteSet::checks_key_of(const ReadWriteSet& other) const {
  if (!has_checked_key_ || other.is_empty()) return false;
  if (interval_) return other.may_use_interval(*interval_);
  if (other.interval_) return may_use_interval(*other.interval_);
  if (has_all_keys_ || other.has_all_keys_) return true;
  return has_matching_key(other, [](uint64_t, bool is_shared) { return !is_shared; });
}

void ReadWriteSet::collect_shared_keys(const ReadWriteSet& other,
                                       absl::flat_hash_set<uint64_t>& hashes) const {
  if (!has_commuting_key_) return;
  has_matching_key(other, [&](uint64_t hash, bool is_shared) {
    if (is_shared) hashes.insert(hash);
    return false;
  });
}

std::string ReadWriteSet::encode_read_write_set(bool shares_keys) const {
  std::vector<std::pair<uint64_t, KeyUse>> keys(keys_.begin(), keys_.end());
  std::ranges::sort(keys, {}, &std::pair<uint64_t, KeyUse>::first);
  std::string encoded;
  ByteWriter writer(encoded);
  writer.write_fixed<uint8_t>(interval_ ? kIntervalForm : uint8_t{has_all_keys_});
  writer.write_fixed<uint8_t>(has_checked_key_);
  if (interval_) {
    writer.write_string(interval_->first_key);
    writer.write_string(interval_->last_key);
  }
  for (const auto& [hash, use] : keys) {
    writer.write_fixed(hash);
    writer.write_fixed<uint8_t>((use.is_checked ? kCheckedFlag : 0) |
                                (shares_keys && use.is_sharable ? kSharableFlag : 0));
  }
  return encoded;
}

Result<ReadWriteSet> ReadWriteSet::decode_read_write_set(std::string_view encoded) {
  ReadWriteSet read_write_set;
  ByteReader reader(encoded);
  const auto form = reader.read_fixed<uint8_t>();
  read_write_set.has_all_keys_ = form != 0;
  read_write_set.has_checked_key_ = reader.read_fixed<uint8_t>() != 0;
  if (form == kIntervalForm)
    read_write_set.interval_ = {std::string(reader.read_string()),
                                std::string(reader.read_string())};
  while (!reader.is_at_end()) {
    const auto hash = reader.read_fixed<uint64_t>();
    const auto flags = reader.read_fixed<uint8_t>();
    read_write_set.keys_[hash] = {(flags & kCheckedFlag) != 0, (flags & kSharableFlag) != 0};
  }
  if (!reader.has_failed()) return read_write_set;
  return make_error(ErrorCode::kInvalidArgument, "decode_footprint: malformed input: size={}",
                    encoded.size());
}

bool has_checked_group(std::string_view groups) {
  for (ByteReader reader(groups); !reader.is_at_end();) {
    if (read_group(reader).allowed_outcomes) return true;
  }
  return false;
}

}  // namespace nyala
