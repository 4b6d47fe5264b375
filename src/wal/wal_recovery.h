// Reads a WAL directory after a restart, and tells a torn tail from damage to synced data.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "wal/spill_file.h"

namespace nyala {

inline constexpr std::string_view kSegmentFilePrefix = "segment-";
/// Ends the name of a segment that was created as the reserve. See WalOptions::reserve_bytes.
inline constexpr std::string_view kReserveFileSuffix = "-reserve";

/// A file whose batches cover [begin_position, end_position), starting at offset zero. Its name
/// says nothing about them, so recycling it needs no directory operation.
struct Segment {
  std::shared_ptr<LogFile> log_file;
  uint32_t format_version = kWalFormatVersion;
  WalPosition begin_position;
  WalPosition end_position;
  /// Of the first and the latest write, or of recovery.
  MonotonicTime begin_time;
  MonotonicTime end_time;
  /// The salt of the batches from each position on. Every restart adds one.
  std::map<WalPosition, uint64_t> salts;

  /// Requires a `position` in the segment.
  uint64_t get_salt(WalPosition position) const {
    return std::prev(salts.upper_bound(position))->second;
  }
};

struct RecoveredLog {
  /// Contiguous and ascending.
  std::deque<Segment> segments;
  std::vector<WalSpillFile> spill_files;
  /// The files that hold nothing needed. They must be removed, durably, before the next write.
  std::vector<std::string> unused_paths;
  /// A segment file that can be reused, so that a start needs no free space. May be null.
  std::shared_ptr<LogFile> spare_file;
  /// An unused reserve segment, or null.
  std::shared_ptr<LogFile> reserve_file;
};

/// Passes the records of the spill files and then of the segments to `visit_record`, and makes them
/// durable. Changes no file. Errors: kCorruption if synced data is damaged or missing,
/// kUnsupported, resource errors, and those of `visit_record`.
Result<RecoveredLog> recover_log(FileSystem& file_system, const std::string& directory,
                                 const RecordVisitor& visit_record);

}  // namespace nyala
