// Reads the rows of a streaming plan chunk by chunk, ahead of the consumer and in bounded memory.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "client/scan/scan_calls.h"

namespace nyala::client_internal {

/// Each tablet has one cursor, which advances only when its chunk is buffered. So a failed read can
/// be repeated on any replica without duplicate or missing rows.
class RowStream {
 public:
  /// Unless the mode is kAtTimestamp, the first read covers every tablet, and so confirms the
  /// snapshot before any row is buffered. `on_progress` runs after each read, and may destroy the
  /// stream. After an error the stream pauses. See ScanOptions for `is_incremental`.
  RowStream(Context& context, ReadSettings settings, const std::vector<RemoteTablet*>& tablets,
            bool is_incremental, std::function<void(Result<void>)> on_progress);

  /// Continues a paused stream with the plan bound to a later version of the table. Gives
  /// kSnapshotTooOld if that version has lost the rows of a tablet that has not been read to its
  /// end.
  Result<void> resume_reading(std::shared_ptr<const BoundPlan> plan);
  /// Returns the next buffered batch, if any.
  Result<std::optional<ColumnBatch>> take_batch();

  Timestamp get_timestamp() const { return settings_.timestamp; }
  /// True unless every tablet has returned its last chunk.
  bool needs_more_reads() const { return !reads_.empty() || !idle_groups_.empty(); }
  bool is_finished() const { return idle_groups_.empty() && reads_.empty() && batches_.empty(); }

 private:
  using CursorGroup = std::vector<TabletCursor>;

  size_t get_chunk_bytes() const;
  size_t get_max_read_count() const;
  void add_groups(CursorGroup cursors);
  void fill_pipeline();
  void start_read(CursorGroup cursors, size_t target_bytes);
  void finish_read(std::list<ChunkRead>::iterator read, Result<void> result);

  Context& context_;
  std::function<void(Result<void>)> on_progress_;
  ReadSettings settings_;
  /// The tablets of a group have one presumed leader, and are read in one request.
  std::deque<CursorGroup> idle_groups_;
  std::list<ChunkRead> reads_;
  std::deque<SharedBytes> batches_;
  size_t buffered_bytes_ = 0;
  /// The bytes that may be buffered or requested. It grows by each batch that is consumed, up to
  /// ClientOptions::max_prefetch_bytes.
  size_t window_bytes_;
  size_t last_batch_bytes_ = 0;
  bool is_paused_ = false;
};

}  // namespace nyala::client_internal
