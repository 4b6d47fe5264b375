// The keys that some work uses on one tablet, from which conflicts between transactions follow.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/data/row_operation.h"
#include "common/result.h"

namespace nyala {

/// The encoded keys from the least to the greatest of some operations. No key is empty.
struct KeyInterval {
  void add_key(std::string_view key);
  bool contains_key(std::string_view key) const { return key >= first_key && key <= last_key; }
  /// True if it contains a key of the validated `operations`.
  bool contains_any_key(std::string_view operations) const;

  std::string first_key;
  std::string last_key;
};

/// What the chunks of a staged transaction have in common.
struct StagedSummary {
  /// Adds validated OperationGroups.
  void add_groups(std::string_view groups);

  KeyInterval keys;
  /// The first request with MarkAction::kCheck, and the last with kRelease or kRemove.
  std::optional<MarkRequest> first_check;
  std::optional<MarkRequest> release;
  bool has_unequal_releases = false;
  /// See WriteSpec. The time is the greatest unchanged_since or inserted_by.
  bool checks_locks = false;
  Timestamp max_compared_time;
};

/// True if an operation of `spec` deletes no row, and only sets known values or increments.
bool can_share_keys(const WriteSpec& spec);

/// A key is *checked* if the outcome of one of its operations decides a vote. Keys are compared by
/// hash_bytes, which is the same on every replica; a collision only causes a retry.
///
/// A key is *sharable* if all its operations satisfy can_share_keys, and are unchecked or commute.
/// Two sets in which it is sharable do not conflict on it.
class ReadWriteSet {
 public:
  /// Adds the keys of validated operations, which must outlive the comparisons.
  void add_operations(std::string_view operations, bool is_checked, bool commutes = false);
  /// Adds the keys of validated OperationGroups.
  void add_groups(std::string_view groups);
  /// Stands for the keys of a staged transaction, which are too many to list. With `interval`, it
  /// stands only for the keys in that.
  void add_all_keys(bool is_checked, std::optional<KeyInterval> interval = std::nullopt);
  bool has_interval() const { return interval_.has_value(); }

  bool is_empty() const { return !has_all_keys_ && keys_.empty(); }
  /// True if `other` uses a key that is checked here, and is not sharable in both.
  bool checks_key_of(const ReadWriteSet& other) const;
  /// True if a checked operation commutes.
  bool has_commuting_key() const { return has_commuting_key_; }
  /// Adds the hashes of the keys that are checked here, and sharable in both.
  void collect_shared_keys(const ReadWriteSet& other, absl::flat_hash_set<uint64_t>& hashes) const;

  /// Without `shares_keys`, no key of the result is sharable. Otherwise it requires
  /// kCommutingIncrementsFeature.
  std::string encode_read_write_set(bool shares_keys = false) const;
  static Result<ReadWriteSet> decode_read_write_set(std::string_view encoded);

 private:
  struct KeyUse {
    bool is_checked = false;
    bool is_sharable = true;
  };

  bool may_use_interval(const KeyInterval& interval) const;
  /// Calls `predicate(hash, is_sharable_in_both)` for each key that is checked here and used by
  /// `other`, in no defined order, until it returns true.
  bool has_matching_key(const ReadWriteSet& other, const auto& predicate) const;

  /// By the key's hash. Ignored with has_all_keys_.
  absl::flat_hash_map<uint64_t, KeyUse> keys_;
  /// The sources of keys_. Empty if the set was decoded.
  std::vector<std::string_view> operations_;
  std::optional<KeyInterval> interval_;
  bool has_all_keys_ = false;
  bool has_checked_key_ = false;
  bool has_commuting_key_ = false;
};

/// True if one of the validated OperationGroups has allowed outcomes.
bool has_checked_group(std::string_view groups);

}  // namespace nyala
