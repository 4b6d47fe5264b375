// Reads the rows of a streaming plan chunk by chunk, ahead of the consumer and in bounded memory.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "client/scan_calls.h"

namespace nyala::client_internal {

/// Each tablet has one cursor, which advances only when its chunk is buffered. So a failed read can
/// be repeated on any replica without duplicate or missing rows.
class RowStream {
 public:
  /// `on_progress` runs after each read, and may destroy the stream. After an error the stream
  /// pauses until start_reading.
  RowStream(Context& context, std::function<void(Result<void>)> on_progress)
      : context_(context), on_progress_(std::move(on_progress)) {}

  /// Adds those of `tablets` that the stream does not have yet, and uses `settings` from now on.
  /// Unless the mode is kAtTimestamp, the first read covers every tablet and so confirms the
  /// snapshot before any row is buffered.
  void start_reading(const ReadSettings& settings, const std::vector<RemoteTablet*>& tablets);
  /// Returns the next buffered batch, if any.
  Result<std::optional<ColumnBatch>> take_batch();

  Timestamp get_timestamp() const { return settings_.timestamp; }
  /// True if a tablet has rows that no request in flight can be expected to return.
  bool needs_more_reads() const { return has_resumed_ || !idle_groups_.empty(); }
  bool is_finished() const { return idle_groups_.empty() && reads_.empty() && batches_.empty(); }

 private:
  using CursorGroup = std::vector<TabletCursor>;

  size_t get_max_read_count() const;
  void add_groups(CursorGroup cursors);
  void fill_pipeline();
  void start_read(CursorGroup cursors, size_t target_bytes);
  void finish_read(std::list<ChunkRead>::iterator read, Result<void> result);

  Context& context_;
  std::function<void(Result<void>)> on_progress_;
  ReadSettings settings_;
  absl::flat_hash_set<TabletId> known_tablets_;
  /// The tablets of a group have one presumed leader, and are read in one request.
  std::deque<CursorGroup> idle_groups_;
  std::list<ChunkRead> reads_;
  std::deque<SharedBytes> batches_;
  size_t buffered_bytes_ = 0;
  bool has_resumed_ = false;
  bool is_paused_ = false;
};

}  // namespace nyala::client_internal
