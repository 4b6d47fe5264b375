#include "storage/read/snapshot.h"

#include <algorithm>
#include <set>

#include "storage/index/key_lookup.h"
#include "storage/read/snapshot_cursor.h"
#include "storage/read/snapshot_directory.h"

namespace nyala::storage {
namespace {

/// find_chunk_end samples at least this many keys, and at least every this-many-th key.
constexpr size_t kChunkSampleFactor = 64;

/// A block, or all blocks of a rowset if `block` is null.
struct BlockStart {
  std::string min_key;
  Rowset* rowset = nullptr;
  Block* block = nullptr;
};

/// `starts` is a heap with the least key on top.
void push_start(std::vector<BlockStart>& starts, BlockStart start) {
  starts.push_back(std::move(start));
  std::ranges::push_heap(starts, std::greater(), &BlockStart::min_key);
}

}  // namespace

Snapshot::Snapshot(std::shared_ptr<StoreState> state, std::shared_ptr<RowsetVersion> version,
                   Timestamp timestamp, std::optional<ChangeFilter> change_filter)
    : state(std::move(state)),
      layout(this->state->layout),
      version(std::move(version)),
      timestamp(timestamp),
      change_filter(change_filter),
      row_count_bound_(this->version->get_row_count()) {
  this->state->open_snapshot_timestamps.push_back(timestamp);
}

Snapshot::~Snapshot() {
  const StoreLock lock(state->mutex);
  std::vector<Timestamp>& timestamps = state->open_snapshot_timestamps;
  *std::ranges::find(timestamps, timestamp) = timestamps.back();
  timestamps.pop_back();
}

std::unique_ptr<BlockCursor> Snapshot::open_cursor(const RowSelection& selection, size_t part_index,
                                                   size_t part_count) const {
  return std::make_unique<SnapshotCursor>(shared_from_this(), selection, part_index, part_count);
}

std::unique_ptr<BlockDirectory> Snapshot::open_directory(const RowSelection& selection) const {
  return std::make_unique<SnapshotDirectory>(shared_from_this(), selection);
}

Result<std::string> Snapshot::find_chunk_end(std::string_view start_key, size_t row_count) const {
  const size_t stride = std::clamp<size_t>(row_count / kChunkSampleFactor, 1, kChunkSampleFactor);
  const size_t sample_count = std::max<size_t>(row_count / stride, 1) + 1;
  std::set<std::string, std::less<>> least_samples;
  const auto is_below_end = [&](std::string_view key) {
    return least_samples.size() < sample_count || key < *least_samples.rbegin();
  };
  std::vector<BlockStart> starts;
  for (const auto& rowset : version->get_rowsets()) {
    const StoreLock lock(state->mutex);
    if (rowset->max_key >= start_key) push_start(starts, {rowset->min_key, rowset.get()});
  }
  RowsetPins pins;
  while (!starts.empty() && is_below_end(starts.front().min_key)) {
    std::ranges::pop_heap(starts, std::greater(), &BlockStart::min_key);
    const BlockStart start = std::move(starts.back());
    starts.pop_back();
    StoreLock lock(state->mutex);
    if (start.block == nullptr) {
      RETURN_IF_ERROR(load_rowset(*state, lock, *start.rowset, pins));
      for (const auto& block : start.rowset->blocks) {
        const BlockSummary& summary = block->summary;
        if (summary.max_key < start_key || summary.created_at > timestamp) continue;
        push_start(starts, {summary.min_key, start.rowset, block.get()});
      }
      continue;
    }
    if (change_filter) {
      RETURN_IF_ERROR(load_slots(*state, lock, *start.block, LoadMode::kMayBlock));
      if (!change_filter->selects_block(*start.block)) continue;
    }
    ASSIGN_OR_RETURN(KeyReader keys, KeyReader::open_reader(*state, lock, *layout, *start.block));
    lock.unlock();
    for (size_t row = 0; row < keys.get_row_count(); row += stride) {
      const std::string_view key = keys.read_key(row);
      if (key < start_key || !is_below_end(key)) continue;
      least_samples.emplace(key);
      if (least_samples.size() > sample_count) least_samples.erase(--least_samples.end());
    }
  }
  return least_samples.size() < sample_count ? std::string() : *least_samples.rbegin();
}

}  // namespace nyala::storage
