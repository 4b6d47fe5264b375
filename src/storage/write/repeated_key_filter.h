// Finds the keys that occur more than once in a sequence, in bounded memory and linear time.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <string>
#include <vector>

#include "io/file_system.h"
#include "storage/write/key_index.h"

namespace nyala::storage {

/// One pass over the sequence suffices if it ascends or has at most `max_key_count` keys. Otherwise
/// a second pass divides the hashes into partitions of that size, in a file.
class RepeatedKeyFilter {
 public:
  /// Hashes that cannot be written to the file stay in memory.
  using FileFactory = std::function<Result<std::shared_ptr<File>>()>;

  RepeatedKeyFilter(size_t max_key_count, FileFactory create_file)
      : max_key_count_(max_key_count), create_file_(std::move(create_file)) {}

  void add_key(const HashedKey& key);
  /// Returns true if the whole sequence must be added again. Only that second pass blocks.
  Result<bool> finish_pass();
  /// Call it once for each key of the sequence. Returns true if the key may occur again, or if the
  /// passes are incomplete.
  bool consume_key(uint64_t hash) {
    if (!is_complete_) return true;
    const auto entry = repeat_counts_.find(hash);
    if (entry == repeat_counts_.end()) return false;
    if (--entry->second == 0) repeat_counts_.erase(entry);
    return true;
  }
  size_t get_size_bytes() const;

 private:
  /// A range of the file with extent_key_count_ hashes.
  struct Extent {
    uint64_t offset = 0;
    uint64_t checksum = 0;
  };
  struct Partition {
    std::vector<Extent> extents;
    std::vector<uint64_t> hashes;
  };

  void add_to_partition(uint64_t hash);
  Result<void> visit_hashes(const Partition& partition,
                            absl::FunctionRef<void(std::span<const uint64_t>)> visit) const;
  Result<void> count_repeats(const Partition& partition);

  const size_t max_key_count_;
  const FileFactory create_file_;

  // Of the first pass.
  size_t key_count_ = 0;
  bool is_ascending_ = true;
  std::string last_key_;
  std::vector<uint64_t> first_hashes_;

  // Of the second pass.
  std::vector<Partition> partitions_;
  size_t extent_key_count_ = 0;
  std::shared_ptr<File> file_;
  uint64_t file_size_bytes_ = 0;

  bool is_complete_ = false;
  /// The number of remaining occurrences, less one.
  absl::flat_hash_map<uint64_t, uint32_t> repeat_counts_;
};

}  // namespace nyala::storage
