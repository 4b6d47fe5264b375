// Holds the clock ceiling while the disk is full. See docs/internals/formats/wal.md.
#pragma once

#include "common/ids.h"
#include "io/file_system.h"

namespace nyala {

/// One block that is overwritten in place. Reads extend the clock upper bound four times a second,
/// which would use up the space that the WAL has left for votes and deletions. Thread ownership:
/// the event loop.
class ClockUpperBoundFile {
 public:
  /// Creates the file if it is absent, and replaces one of an older format. Blocks. Errors:
  /// kCorruption, kUnsupported, kDiskFull, kIoError.
  static Result<ClockUpperBoundFile> open_file(FileSystem& file_system,
                                               const std::string& directory);

  /// Returns the clock upper bound that the file held when it was opened, or zero.
  Timestamp get_recovered_clock_upper_bound() const { return recovered_clock_upper_bound_; }
  void write_clock_upper_bound(Timestamp clock_upper_bound,
                               std::move_only_function<void(Result<void>)> on_durable);

 private:
  std::shared_ptr<File> file_;
  Timestamp recovered_clock_upper_bound_;
  /// Remains 1 if an old file could not be replaced, so that the next start tries again.
  uint64_t format_version_ = 0;
};

}  // namespace nyala
