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

/// The blocks that may have keys from `start_key` on, in the order of their least keys.
class OrderedBlocks {
 public:
  /// A block, or all blocks of a rowset if `block` is null.
  struct Start {
    std::string min_key;
    Rowset* rowset = nullptr;
    Block* block = nullptr;
  };

  OrderedBlocks(const Snapshot& snapshot, std::string_view start_key)
      : snapshot_(snapshot), start_key_(start_key) {
    for (const auto& rowset : snapshot.version->get_rowsets()) {
      const StoreLock lock(snapshot.state->mutex);
      if (rowset->max_key >= start_key) push_start({rowset->min_key, rowset.get()});
    }
  }

  /// Returns the next block, whose rowset stays pinned. Its `block` is null if there is none whose
  /// least key satisfies `is_below_end`.
  Result<Start> take_block(absl::FunctionRef<bool(std::string_view)> is_below_end) {
    StoreState& state = *snapshot_.state;
    while (!starts_.empty() && is_below_end(starts_.front().min_key)) {
      std::ranges::pop_heap(starts_, std::greater(), &Start::min_key);
      Start start = std::move(starts_.back());
      starts_.pop_back();
      if (start.block != nullptr) return start;
      StoreLock lock(state.mutex);
      RETURN_IF_ERROR(load_rowset(state, lock, *start.rowset, pins_));
      for (const auto& block : start.rowset->blocks) {
        const BlockSummary& summary = block->summary;
        if (summary.max_key < start_key_ || summary.created_at > snapshot_.timestamp) continue;
        push_start({summary.min_key, start.rowset, block.get()});
      }
    }
    return Start();
  }

 private:
  void push_start(Start start) {
    starts_.push_back(std::move(start));
    std::ranges::push_heap(starts_, std::greater(), &Start::min_key);
  }

  const Snapshot& snapshot_;
  const std::string_view start_key_;
  /// A heap with the least key on top.
  std::vector<Start> starts_;
  RowsetPins pins_;
};

/// find_chunk_end without reading a page. Returns nullopt unless the key bounds of the blocks show
/// that the chunk has between 1/2 and 9/8 of `row_count` rows, or all the remaining ones.
Result<std::optional<std::string>> find_end_by_bounds(const Snapshot& snapshot,
                                                      std::string_view start_key,
                                                      size_t row_count) {
  OrderedBlocks blocks(snapshot, start_key);
  size_t max_row_count = 0;
  // The greatest key and the row count of each block that starts within the chunk.
  std::vector<std::pair<std::string, size_t>> block_ends;
  while (true) {
    ASSIGN_OR_RETURN(OrderedBlocks::Start start,
                     blocks.take_block([](std::string_view) { return true; }));
    if (start.block == nullptr) return std::string();
    StoreLock lock(snapshot.state->mutex);
    const BlockSummary& summary = start.block->summary;
    max_row_count += summary.row_count;
    if (max_row_count <= row_count + row_count / 8) {
      if (start.min_key >= start_key) block_ends.emplace_back(summary.max_key, summary.row_count);
      continue;
    }
    lock.unlock();
    size_t min_row_count = 0;
    for (const auto& [max_key, count] : block_ends)
      min_row_count += max_key < start.min_key ? count : 0;
    if (min_row_count <= row_count / 2) return std::nullopt;
    return std::move(start.min_key);
  }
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
  if (!change_filter) {
    ASSIGN_OR_RETURN(std::optional<std::string> end_key,
                     find_end_by_bounds(*this, start_key, row_count));
    if (end_key) return *std::move(end_key);
  }
  const size_t stride = std::clamp<size_t>(row_count / kChunkSampleFactor, 1, kChunkSampleFactor);
  const size_t sample_count = std::max<size_t>(row_count / stride, 1) + 1;
  std::set<std::string, std::less<>> least_samples;
  const auto is_below_end = [&](std::string_view key) {
    return least_samples.size() < sample_count || key < *least_samples.rbegin();
  };
  for (OrderedBlocks blocks(*this, start_key);;) {
    ASSIGN_OR_RETURN(const OrderedBlocks::Start start, blocks.take_block(is_below_end));
    if (start.block == nullptr) break;
    StoreLock lock(state->mutex);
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
