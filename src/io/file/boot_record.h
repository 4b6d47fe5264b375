// Memory that outlives a process, but not the machine's boot, and is in no image of a disk.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "common/ids.h"
#include "common/result.h"

namespace nyala {

/// All zero when it is new. A store costs no system call, and survives SIGKILL.
struct BootRecord {
  std::atomic<uint64_t> token;
  std::atomic<uint64_t> previous_token;
  std::atomic<uint64_t> wal_position;
  std::atomic<uint64_t> clock_upper_bound;
};

/// What a data directory has stored about its last process.
struct DiskState {
  uint64_t wal_position = 0;
  std::string last_path;
  uint64_t token = 0;
};

/// Returns /dev/shm/nyala-UID.
std::string get_default_runtime_directory();

/// Maps the record of `server_id` from a file in `runtime_directory`, which is created if absent,
/// and removes obsolete records. `disk` describes `data_directory`. The record of another directory
/// is reset if a process still maps it, or if it is beyond `disk` and not for its last path. The
/// result also has the highest position that was reached at that path, unless this disk has run
/// since. Blocks.
/// If that is impossible, it removes the file and returns a new record that ends with the process.
/// Error: kIoError if an earlier record can be neither maintained nor removed.
Result<std::shared_ptr<BootRecord>> map_boot_record(const std::string& runtime_directory,
                                                    const std::string& data_directory,
                                                    ServerId server_id, const DiskState& disk);

}  // namespace nyala
