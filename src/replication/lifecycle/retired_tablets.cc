#include "replication/lifecycle/retired_tablets.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/bytes.h"

namespace nyala {
namespace {

constexpr uint32_t kFormatVersion = 1;
constexpr Duration kSaveRetryDelay = std::chrono::seconds(10);

std::vector<TabletIdRange> merge_ranges(std::vector<TabletIdRange> ranges) {
  std::ranges::sort(ranges, {}, &TabletIdRange::first);
  std::vector<TabletIdRange> merged;
  for (const TabletIdRange& range : ranges) {
    if (merged.empty() || merged.back().end < range.first) merged.push_back(range);
    merged.back().end = std::max(merged.back().end, range.end);
  }
  return merged;
}

bool is_id_in_ranges(TabletId tablet_id, const std::vector<TabletIdRange>& ranges) {
  const auto range = std::ranges::upper_bound(ranges, tablet_id, {}, &TabletIdRange::end);
  return range != ranges.end() && range->first <= tablet_id;
}

}  // namespace

RetiredTablets::RetiredTablets(Environment& environment, const std::string& directory)
    : environment_(environment), path_(directory + "/retired") {}

Result<void> RetiredTablets::load_ranges() {
  const Result<std::string> contents =
      read_metadata_file(environment_.get_file_system(), path_, kFormatVersion);
  if (!contents && contents.error().code == ErrorCode::kNotFound) return {};
  RETURN_IF_ERROR(contents);
  ByteReader reader(*contents);
  while (!reader.is_at_end()) ranges_.push_back({{reader.read_varint()}, {reader.read_varint()}});
  if (reader.has_failed()) return make_error(ErrorCode::kCorruption, "{} is malformed", path_);
  durable_ranges_ = ranges_;
  return {};
}

void RetiredTablets::add_ranges(std::span<const TabletIdRange> ranges,
                                std::function<void()> on_change) {
  ranges_.append_range(ranges);
  ranges_ = merge_ranges(std::move(ranges_));
  save_ranges(std::move(on_change));
}

void RetiredTablets::save_ranges(std::function<void()> on_change) {
  if (ranges_ == durable_ranges_ || std::exchange(is_saving_, true)) return;
  std::string contents;
  for (const auto& [first, end] : ranges_) {
    ByteWriter(contents).write_varint(first.value);
    ByteWriter(contents).write_varint(end.value);
  }
  auto finish_save = [this, ranges = ranges_, on_change](const Result<void>& saved) {
    is_saving_ = false;
    if (!saved) {
      spdlog::warn("keeping the records of dropped replicas: {}", saved.error());
      is_saving_ = true;
      environment_.get_loop().start_timer(kSaveRetryDelay, [this, on_change] {
        is_saving_ = false;
        save_ranges(on_change);
      });
      return;
    }
    durable_ranges_ = ranges;
    on_change();
    save_ranges(on_change);
  };
  environment_.get_executor().submit_task(
      TaskPriority::kMaintenance, [this, contents = std::move(contents), finish_save] {
        const Result<void> saved =
            write_metadata_file(environment_.get_file_system(), path_, kFormatVersion, contents);
        environment_.get_loop().post_task(std::bind_front(finish_save, saved));
      });
}

bool RetiredTablets::contains_id(TabletId tablet_id) const {
  return is_id_in_ranges(tablet_id, durable_ranges_);
}

bool RetiredTablets::has_received_id(TabletId tablet_id) const {
  return is_id_in_ranges(tablet_id, ranges_);
}

}  // namespace nyala
