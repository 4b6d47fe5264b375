// Prepares segment files ahead of need, and recycles released ones.
#pragma once

#include <memory>
#include <vector>

#include "io/environment.h"
#include "wal/wal_format.h"

namespace nyala {

/// Thread ownership: the event loop. Files are created and removed on the executor.
class SegmentPool {
 public:
  /// Removes `unused_paths` before it creates the first file. `on_ready` runs after each creation.
  SegmentPool(Environment& environment, std::string directory,
              std::vector<std::string> unused_paths, std::function<void()> on_ready);

  /// Returns a spare file of at least `min_bytes`, or null.
  std::shared_ptr<LogFile> take_file(uint64_t min_bytes);
  /// Starts to create a spare file, unless one of at least `size_bytes` exists or a creation is in
  /// progress. With `is_zero_filled`, the first pass of writes costs as little as later ones,
  /// because they change no file metadata.
  void prepare_file(uint64_t size_bytes, bool is_zero_filled);
  /// Keeps a released segment as a spare if it has `size_bytes` or somewhat more, and no reader.
  /// Otherwise removes it.
  void recycle_file(std::shared_ptr<LogFile> log_file, uint64_t size_bytes);
  void remove_file(std::shared_ptr<LogFile> log_file);
  /// True from a creation that failed for lack of space until a spare file is available.
  bool is_disk_full() const { return is_disk_full_; }

 private:
  void finish_creation(Result<std::shared_ptr<LogFile>> created);

  Environment& environment_;
  const std::string directory_;
  std::vector<std::string> unused_paths_;
  const std::function<void()> on_ready_;
  std::vector<std::shared_ptr<LogFile>> spare_files_;
  bool is_creating_ = false;
  bool is_disk_full_ = false;
};

}  // namespace nyala
