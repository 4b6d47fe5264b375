// Saves undo records, and discards those that no retained timestamp needs.
#pragma once

#include <set>
#include <span>
#include <string>
#include <vector>

#include "storage/cache/stored_block.h"
#include "storage/format/timestamp_map.h"
#include "storage/history/history_retention.h"
#include "storage/history/undo_log.h"

namespace nyala::storage {

/// What one flush writes, and where.
struct FlushTarget {
  bool must_empty(const DataFile& file) const { return emptied_files.contains(file.number); }
  bool must_move(const Extent& extent) const { return extent && must_empty(*extent.file); }

  const ColumnLayout& layout;
  Timestamp timestamp;
  const TimestampMap& timestamps;
  TimestampSet retained;
  /// The numbers of the files that the new manifest must not reference.
  std::set<uint64_t> emptied_files;
  DataFileWriter& writer;
  /// For the bases and Bloom filters that are likely to outlive the next flush. It may be `writer`.
  DataFileWriter& survivor_writer;
};

/// Keeps every record after the horizon. Of the earlier records, it keeps the first change of each
/// cell after each retained timestamp, so a lease costs at most one version per cell.
class UndoFlusher {
 public:
  explicit UndoFlusher(const FlushTarget& target) : target_(target), seen_cells_(target.layout) {}

  /// Returns true if flush_undo would not return `segments` as they are.
  bool must_rewrite(std::span<const UndoSegment> segments) const;
  /// Returns the segments that replace `segments` and the records of `chunks` up to the flush's
  /// timestamp.
  Result<std::vector<UndoSegment>> flush_undo(std::span<const UndoSegment> segments,
                                              std::span<const UndoChunk> chunks);
  uint64_t get_written_bytes() const { return written_bytes_; }

 private:
  /// Returns the leading segments that are wholly at or before the horizon.
  std::span<const UndoSegment> get_expired(std::span<const UndoSegment> segments) const;
  bool must_thin(const UndoSegment& expired_segment) const;
  Result<void> thin_records(std::string_view records);
  Result<void> add_records(std::string_view records, Timestamp last_timestamp, bool is_thinned);
  Result<void> finish_segment();
  /// Writes `records` with the properties of the pending segment.
  Result<void> write_segment(std::string_view records);

  const FlushTarget& target_;
  std::vector<UndoSegment> output_;
  uint64_t written_bytes_ = 0;

  // The segment that is being filled.
  std::string pending_records_;
  Timestamp pending_last_timestamp_;
  bool is_pending_thinned_ = false;

  /// The cells that have changed since the last of seen_timestamp_count_ retained timestamps.
  RevertSet seen_cells_;
  size_t seen_timestamp_count_ = 0;
  UndoRecordBuilder builder_;
  std::vector<UndoRecord> records_;
};

}  // namespace nyala::storage
