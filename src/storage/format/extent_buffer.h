// Reads many extents with few requests, which the disk serves concurrently.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "storage/cache/memory_account.h"
#include "storage/format/data_file.h"

namespace nyala::storage {

/// Holds byte ranges of one store's files. Files never change, so it is never stale.
/// Not thread-safe.
class ExtentBuffer {
 public:
  explicit ExtentBuffer(MemoryAccount& account) : charge_(account) {}

  /// Reads the leading `extents` that fit `limit_bytes`, unless it has them, and discards the
  /// ranges that hold none of those. Ignores absent extents. Blocks. Errors: those of Extent.
  Result<void> load_extents(std::span<const Extent> extents, size_t limit_bytes);
  /// True for an absent extent too.
  bool contains_extent(const Extent& extent) const { return !extent || find_range(extent); }
  /// Returns the verified contents. An extent that is not in the buffer is read into `scratch`.
  Result<std::string_view> read_contents(const Extent& extent, std::string& scratch) const;

 private:
  const FileRange* find_range(const Extent& extent) const;

  /// By file number and offset. No range contains another.
  std::vector<FileRange> ranges_;
  MemoryCharge charge_;
};

}  // namespace nyala::storage
