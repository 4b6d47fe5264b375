// Decides whether a tablet server has the memory and the disk space for another replica.
#pragma once

#include <string_view>

#include "master/cluster_view.h"

namespace nyala {

enum class CopyPurpose : uint8_t {
  /// Restores the replication factor or the failure domains.
  kRepair,
  /// Leaves more room, so that a repair can follow.
  kBalance,
};

/// Returns the pinned memory of a new replica. The allocator rounds sizes up by as much as a
/// quarter, which a server reports for its own replicas in base_pinned_bytes.
constexpr uint64_t estimate_copy_bytes(uint64_t pinned_bytes) { return pinned_bytes / 4 * 5; }

/// A server's resources once all of its copies have finished.
class ProjectedCapacity {
 public:
  ProjectedCapacity() = default;
  explicit ProjectedCapacity(const pb::ServerCapacity& report);

  /// `missing_disk_bytes` are those of the replicas that are yet to be copied.
  void add_replicas(uint64_t pinned_bytes, uint64_t missing_disk_bytes);
  /// Returns a value for pb::ServerStatus::exhausted_resource, which is empty if a copy of `tablet`
  /// leaves the server room for writes.
  std::string_view find_exhausted_resource(const TabletView& tablet, CopyPurpose purpose) const;
  uint64_t get_available_disk_bytes() const { return available_disk_bytes_; }
  /// True if the server rejects writes now.
  bool is_memory_full() const { return is_memory_full_; }

 private:
  uint64_t max_pinned_bytes_ = UINT64_MAX;
  uint64_t pinned_bytes_ = 0;
  uint64_t available_disk_bytes_ = UINT64_MAX;
  bool is_memory_full_ = false;
};

}  // namespace nyala
