// The records of a released segment that were still needed. They keep their positions.
#pragma once

#include <span>
#include <vector>

#include "wal/wal_format.h"

namespace nyala {

struct WalSpillFile {
  std::shared_ptr<LogFile> log_file;
  /// Ascending and not empty. Record i is at offsets[i].
  std::vector<WalPosition> positions;
  std::vector<uint64_t> offsets;

  /// Requires `position` to be in `positions`.
  RecordLocation locate_record(WalPosition position) const;
};

/// Copies the records at `locations`, whose positions are `positions`, to a new file in
/// `directory`, atomically and durably. The file is named after `segment_position`. Blocks.
Result<WalSpillFile> write_spill_file(FileSystem& file_system, const std::string& directory,
                                      WalPosition segment_position,
                                      std::vector<WalPosition> positions,
                                      std::span<const RecordLocation> locations);

/// Returns the position in the name of a complete spill file, or nothing for any other name.
std::optional<WalPosition> parse_spill_file_name(std::string_view name);

/// Passes every record to `visit_record`. Errors: kCorruption, kIoError.
Result<WalSpillFile> read_spill_file(std::shared_ptr<LogFile> log_file,
                                     const RecordVisitor& visit_record);

}  // namespace nyala
