#include "master/placement/capacity.h"

#include <algorithm>

namespace nyala {
namespace {

/// A copy leaves this many times its own memory free, within the two bounds below. So small tablets
/// are still repaired on a server that has no room for a large one.
constexpr uint64_t kReserveFactor = 64;
constexpr uint64_t kMinReserveDivisor = 32;
constexpr uint64_t kMaxReserveDivisor = 10;

}  // namespace

ProjectedCapacity::ProjectedCapacity(const pb::ServerCapacity& report)
    : pinned_bytes_(report.base_pinned_bytes()), is_memory_full_(report.is_memory_full()) {
  if (report.max_pinned_bytes() != 0) max_pinned_bytes_ = report.max_pinned_bytes();
  if (report.has_available_disk_bytes()) available_disk_bytes_ = report.available_disk_bytes();
}

void ProjectedCapacity::add_replicas(uint64_t pinned_bytes, uint64_t missing_disk_bytes) {
  pinned_bytes_ += pinned_bytes;
  available_disk_bytes_ -= std::min(available_disk_bytes_, missing_disk_bytes);
}

std::string_view ProjectedCapacity::find_exhausted_resource(const TabletView& tablet,
                                                            CopyPurpose purpose) const {
  const uint64_t margin_factor = purpose == CopyPurpose::kBalance ? 2 : 1;
  const uint64_t copy_bytes = estimate_copy_bytes(tablet.pinned_bytes);
  const uint64_t reserve_bytes =
      std::clamp(kReserveFactor * copy_bytes, max_pinned_bytes_ / kMinReserveDivisor,
                 max_pinned_bytes_ / kMaxReserveDivisor);
  if (is_memory_full_ ||
      pinned_bytes_ + copy_bytes > max_pinned_bytes_ - margin_factor * reserve_bytes) {
    return "memory";
  }
  return margin_factor * tablet.disk_bytes > available_disk_bytes_ ? "disk space" : "";
}

}  // namespace nyala
