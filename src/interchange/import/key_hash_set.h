// Finds the repeated keys of an input of any size in bounded memory.
// See journal/design/import-duplicate-keys.md.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <fstream>
#include <vector>

#include "interchange/progress.h"

namespace nyala {

/// With 128 bits, the probability of any collision among 10^12 keys is below 10^-14.
using KeyHash = std::pair<uint64_t, uint64_t>;

KeyHash compute_key_hash(std::string_view encoded_key);

struct DuplicateHashes {
  /// The number of hashes that were equal to an earlier one.
  uint64_t duplicate_count = 0;
  /// Up to 65,536 of them.
  absl::flat_hash_set<KeyHash> examples;
};

/// Holds up to `max_hash_count` hashes in memory, and the others in an unlinked file in TMPDIR.
class KeyHashSet {
 public:
  explicit KeyHashSet(size_t max_hash_count = 1 << 22, size_t partition_count = 256)
      : max_hash_count_(max_hash_count), partitions_(partition_count) {}

  Result<void> add_hash(KeyHash hash);
  /// Call it once, after the last add_hash.
  Result<DuplicateHashes> find_duplicates(const ProgressObserver& observer);

 private:
  struct SpilledRun {
    std::streamoff offset = 0;
    size_t hash_count = 0;
  };
  struct Partition {
    std::vector<KeyHash> hashes;
    std::vector<SpilledRun> runs;
    size_t spilled_count = 0;
  };

  /// Adds `hash` to distinct_hashes_. Returns true if it was present, and counts that duplicate.
  bool record_hash(KeyHash hash);
  void reset_distinct_hashes(size_t capacity);
  Result<void> open_spill_file();
  Result<void> spill_partition(Partition& partition);
  Result<void> search_partition(const Partition& partition);

  const size_t max_hash_count_;
  std::vector<Partition> partitions_;
  absl::flat_hash_set<KeyHash> distinct_hashes_;
  DuplicateHashes duplicates_;
  std::fstream spill_file_;
};

}  // namespace nyala
