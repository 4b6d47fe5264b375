// The keys that some work uses on one tablet, from which conflicts between transactions follow.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <string_view>

#include "common/result.h"

namespace nyala {

/// A key is *checked* if the outcome of one of its operations decides a vote. Keys are compared by
/// hash_bytes, which is the same on every replica; a collision only causes a retry.
class ReadWriteSet {
 public:
  /// Adds the keys of validated operations.
  void add_operations(std::string_view operations, bool is_checked);
  /// Adds the keys of validated OperationGroups.
  void add_groups(std::string_view groups);
  /// Stands for the keys of a staged transaction, which are too many to list.
  void add_all_keys(bool is_checked);

  bool is_empty() const { return !has_all_keys_ && keys_.empty(); }
  /// True if `other` uses a key that is checked here.
  bool checks_key_of(const ReadWriteSet& other) const;
  bool conflicts_with(const ReadWriteSet& other) const {
    return checks_key_of(other) || other.checks_key_of(*this);
  }

  std::string encode_read_write_set() const;
  static Result<ReadWriteSet> decode_read_write_set(std::string_view encoded);

 private:
  /// From a key's hash to whether it is checked. Ignored with has_all_keys_.
  absl::flat_hash_map<uint64_t, bool> keys_;
  bool has_all_keys_ = false;
  bool has_checked_key_ = false;
};

/// True if one of the validated OperationGroups has allowed outcomes.
bool has_checked_group(std::string_view groups);

}  // namespace nyala
