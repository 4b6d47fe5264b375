#include "client/scan/row_stream.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "client/context.h"

namespace nyala::client_internal {
namespace {

/// Bounds the tablets that a server prepares for a request that one of them may fill.
constexpr size_t kMaxGroupSize = 64;
constexpr size_t kInitialIncrementalBytes = 64 << 10;

/// Appends `cursor`, or one at the same key for each tablet into which its own was split.
void add_unsplit_cursors(const TabletCursor& cursor, std::vector<TabletCursor>& cursors) {
  if (!cursor.tablet->is_split()) return cursors.push_back(cursor);
  for (const auto& successor : cursor.tablet->successors)
    add_unsplit_cursors({successor, cursor.start_key}, cursors);
}

}  // namespace

RowStream::RowStream(Context& context, ReadSettings settings,
                     const std::vector<RemoteTablet*>& tablets, bool is_incremental,
                     std::function<void(Result<void>)> on_progress)
    : context_(context),
      on_progress_(std::move(on_progress)),
      settings_(std::move(settings)),
      window_bytes_(std::min(context.options.max_prefetch_bytes,
                             is_incremental ? kInitialIncrementalBytes : SIZE_MAX)) {
  CursorGroup cursors;
  absl::flat_hash_set<const RemoteServer*> leaders;
  for (RemoteTablet* tablet : tablets) {
    cursors.emplace_back(tablet->shared_from_this());
    leaders.insert(tablet->leader);
  }
  const size_t target_bytes =
      std::min(window_bytes_ / leaders.size(), context_.options.scan_chunk_bytes);
  if (settings_.snapshot_mode != SnapshotMode::kAtTimestamp) {
    start_read(std::move(cursors), target_bytes);
  } else if (settings_.plan->uses_index()) {
    // Most lookups return little, so one call to every server at once usually ends them.
    std::map<size_t, CursorGroup> groups_by_server;
    for (TabletCursor& cursor : cursors) {
      groups_by_server[cursor.tablet->leader->index].push_back(std::move(cursor));
    }
    for (auto& [server_index, group] : groups_by_server) start_read(std::move(group), target_bytes);
  } else {
    add_groups(std::move(cursors));
    fill_pipeline();
  }
}

Result<void> RowStream::resume_reading(std::shared_ptr<const BoundPlan> plan) {
  for (CursorGroup& group : idle_groups_) {
    for (const TabletCursor& cursor : std::exchange(group, {})) add_unsplit_cursors(cursor, group);
  }
  // Skipping the tablet could return part of a range, if another of its tablets has been read.
  for (const TabletCursor& cursor : idle_groups_ | std::views::join) {
    if (!cursor.tablet->is_deleted) continue;
    return make_error(ErrorCode::kSnapshotTooOld, "{}",
                      make_deletion_error(*cursor.tablet).message);
  }
  settings_.plan = std::move(plan);
  is_paused_ = false;
  fill_pipeline();
  return {};
}

size_t RowStream::get_chunk_bytes() const {
  return std::max<size_t>(std::min(context_.options.scan_chunk_bytes, window_bytes_), 1);
}

size_t RowStream::get_max_read_count() const {
  return std::max<size_t>(window_bytes_ / get_chunk_bytes(), 1);
}

void RowStream::add_groups(CursorGroup cursors) {
  const ClientOptions& options = context_.options;
  const size_t group_count =
      std::max<size_t>(options.max_prefetch_bytes / options.scan_chunk_bytes, 1);
  const size_t group_size = std::clamp<size_t>(cursors.size() / group_count, 1, kMaxGroupSize);
  std::map<size_t, CursorGroup> groups_by_server;
  for (TabletCursor& cursor : cursors) {
    CursorGroup& group = groups_by_server[cursor.tablet->leader->index];
    group.push_back(std::move(cursor));
    if (group.size() == group_size) idle_groups_.push_back(std::exchange(group, {}));
  }
  for (auto& [server_index, group] : groups_by_server) {
    if (!group.empty()) idle_groups_.push_back(std::move(group));
  }
}

void RowStream::fill_pipeline() {
  const size_t chunk_bytes = get_chunk_bytes();
  while (!is_paused_ && !idle_groups_.empty() &&
         reads_.size() + buffered_bytes_ / chunk_bytes < get_max_read_count()) {
    start_read(std::move(idle_groups_.front()), chunk_bytes);
    idle_groups_.pop_front();
  }
}

void RowStream::start_read(CursorGroup cursors, size_t target_bytes) {
  const auto read = reads_.emplace(reads_.end(), context_, std::move(cursors), settings_,
                                   std::max<size_t>(target_bytes, 1));
  read->start_calls([this, read](Result<void> result) { finish_read(read, std::move(result)); });
}

void RowStream::finish_read(std::list<ChunkRead>::iterator read, Result<void> result) {
  CursorGroup unfinished;
  if (result) {
    for (size_t index = 0; index < read->get_chunks().size(); ++index) {
      TabletChunk& chunk = read->get_chunks()[index];
      for (SharedBytes& batch : chunk.batches) {
        buffered_bytes_ += batch.get_size();
        batches_.push_back(std::move(batch));
      }
      if (!chunk.next_key) continue;
      unfinished.emplace_back(std::move(read->get_cursors()[index].tablet),
                              *std::move(chunk.next_key));
    }
  } else {
    unfinished = std::move(read->get_cursors());
    is_paused_ = true;
  }
  if (result && settings_.snapshot_mode != SnapshotMode::kAtTimestamp) {
    settings_.snapshot_mode = SnapshotMode::kAtTimestamp;
    settings_.timestamp = read->get_timestamp();
    add_groups(std::move(unfinished));
  } else if (!unfinished.empty()) {
    // A started group goes first, so that the servers hold state for few tablets at a time.
    idle_groups_.push_front(std::move(unfinished));
  }
  reads_.erase(read);
  fill_pipeline();
  const auto on_progress = on_progress_;  // The call may destroy the stream.
  on_progress(std::move(result));
}

Result<std::optional<ColumnBatch>> RowStream::take_batch() {
  const size_t max_bytes = context_.options.max_prefetch_bytes;
  window_bytes_ = std::min(window_bytes_ + std::exchange(last_batch_bytes_, 0), max_bytes);
  if (batches_.empty()) {
    fill_pipeline();
    return std::nullopt;
  }
  const SharedBytes encoded = std::move(batches_.front());
  batches_.pop_front();
  buffered_bytes_ -= encoded.get_size();
  last_batch_bytes_ = encoded.get_size();
  // The consumer of an incremental stream may never finish its first batch.
  if (window_bytes_ > kInitialIncrementalBytes || window_bytes_ == max_bytes) fill_pipeline();
  ByteReader reader(encoded.get_view());
  return read_column_batch(reader);
}

}  // namespace nyala::client_internal
