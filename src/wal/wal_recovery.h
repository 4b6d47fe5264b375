// Reads a WAL directory after a restart, and tells a torn tail from damage to synced data.
#pragma once

#include <deque>
#include <vector>

#include "wal/spill_file.h"

namespace nyala {

inline constexpr std::string_view kSegmentFilePrefix = "segment-";

/// A file whose batches cover [begin_position, end_position), starting at offset zero. Its name
/// says nothing about them, so recycling it needs no directory operation.
struct Segment {
  std::shared_ptr<LogFile> log_file;
  uint64_t salt = 0;
  WalPosition begin_position;
  WalPosition end_position;
  /// Of the first and the latest write, or of recovery.
  MonotonicTime begin_time;
  MonotonicTime end_time;
};

struct RecoveredLog {
  /// Contiguous and ascending.
  std::deque<Segment> segments;
  std::vector<SpillFile> spill_files;
  /// The files that hold nothing needed. They must be removed, durably, before the next write.
  std::vector<std::string> unused_paths;
};

/// Passes the records of the spill files and then of the segments to `visit_record`, and makes them
/// durable. Changes no file. Errors: kCorruption if synced data is damaged or missing,
/// kUnsupported, kIoError, and those of `visit_record`.
Result<RecoveredLog> recover_log(FileSystem& file_system, const std::string& directory,
                                 const RecordVisitor& visit_record);

}  // namespace nyala
