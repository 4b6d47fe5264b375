#include "storage/format/extent_buffer.h"

#include <algorithm>

namespace nyala::storage {
namespace {

/// Reading a gap of this size costs less than another request.
constexpr uint64_t kMaxGapBytes = kRequestCostBytes / 2;

std::pair<uint64_t, uint64_t> get_position(const auto& range) {
  return {range.file->number, range.offset};
}

uint64_t get_end(const FileRange& range) { return range.offset + range.size; }

}  // namespace

const FileRange* ExtentBuffer::find_range(const Extent& extent) const {
  const auto next =
      std::ranges::upper_bound(ranges_, get_position(extent), {}, get_position<FileRange>);
  if (next == ranges_.begin()) return nullptr;
  const FileRange& range = *std::prev(next);
  return range.file == extent.file && extent.offset + extent.size <= get_end(range) ? &range
                                                                                    : nullptr;
}

Result<void> ExtentBuffer::load_extents(std::span<const Extent> extents, size_t limit_bytes) {
  std::vector<const Extent*> missing;
  std::vector<bool> is_kept(ranges_.size());
  size_t free_bytes = limit_bytes;
  for (const Extent& extent : extents) {
    if (!extent) continue;
    if (extent.size > free_bytes) break;
    free_bytes -= extent.size;
    if (const FileRange* range = find_range(extent)) {
      is_kept[range - ranges_.data()] = true;
    } else {
      missing.push_back(&extent);
    }
  }
  std::ranges::sort(missing, {}, [](const Extent* extent) { return get_position(*extent); });
  std::vector<FileRange> ranges;
  for (const Extent* extent : missing) {
    if (!ranges.empty() && ranges.back().file == extent->file) {
      FileRange& last = ranges.back();
      const uint64_t gap_bytes = extent->offset - std::min(extent->offset, get_end(last));
      if (gap_bytes <= std::min(kMaxGapBytes, free_bytes)) {
        free_bytes -= gap_bytes;
        last.size = std::max(last.size, extent->offset + extent->size - last.offset);
        continue;
      }
    }
    ranges.push_back({extent->file, extent->offset, extent->size});
  }
  RETURN_IF_ERROR(DataFile::read_ranges(ranges));

  for (size_t index = 0; index < ranges_.size(); ++index) {
    if (is_kept[index]) ranges.push_back(std::move(ranges_[index]));
  }
  std::ranges::sort(ranges, {}, [](const FileRange& range) {
    return std::pair(get_position(range), ~range.size);
  });
  ranges_.clear();
  size_t size_bytes = 0;
  for (FileRange& range : ranges) {
    if (!ranges_.empty() && ranges_.back().file == range.file &&
        get_end(range) <= get_end(ranges_.back())) {
      continue;
    }
    size_bytes += range.size;
    ranges_.push_back(std::move(range));
  }
  charge_.set_bytes(size_bytes);
  return {};
}

Result<std::string_view> ExtentBuffer::read_contents(const Extent& extent,
                                                     std::string& scratch) const {
  const FileRange* range = find_range(extent);
  if (range == nullptr) {
    ASSIGN_OR_RETURN(scratch, extent.read_contents());
    return scratch;
  }
  const std::string_view contents(range->buffer.bytes.data() + (extent.offset - range->offset),
                                  extent.size);
  RETURN_IF_ERROR(extent.verify_contents(contents));
  return contents;
}

}  // namespace nyala::storage
