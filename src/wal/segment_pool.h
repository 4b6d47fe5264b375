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
  /// Both files may be null. `on_ready` runs after the cleanup and after each creation.
  SegmentPool(Environment& environment, std::string directory,
              std::vector<std::string> unused_paths, std::shared_ptr<LogFile> spare_file,
              std::shared_ptr<LogFile> reserve_file, uint64_t reserve_bytes,
              std::function<void()> on_ready);

  /// True once `unused_paths` are durably removed. Until then, nothing may be written to the log.
  bool is_directory_clean() const { return is_directory_clean_; }
  /// Returns the size of the largest spare file, or zero.
  uint64_t get_spare_bytes() const;
  /// Returns a spare file of at least `min_bytes`, or null.
  std::shared_ptr<LogFile> take_file(uint64_t min_bytes);
  /// The reserve is a spare file that is kept for a full disk. prepare_file recreates it, and fails
  /// until it can.
  uint64_t get_reserve_bytes() const { return reserve_file_ ? reserve_file_->size_bytes : 0; }
  std::shared_ptr<LogFile> take_reserve_file() { return std::exchange(reserve_file_, nullptr); }
  /// Starts the cleanup if that is due. Otherwise starts to create a spare file, unless one of at
  /// least `size_bytes` exists or a creation is in progress. With `is_zero_filled`, the first pass
  /// of writes costs as little as later ones, because they change no file metadata.
  void prepare_file(uint64_t size_bytes, bool is_zero_filled);
  /// Keeps a released segment as a spare if it has `size_bytes` or somewhat more, and no reader.
  /// Otherwise removes it.
  void recycle_file(std::shared_ptr<LogFile> log_file, uint64_t size_bytes);
  void remove_file(std::shared_ptr<LogFile> log_file);
  /// Set from a failure of prepare_file until a spare file is available.
  const std::optional<Error>& get_error() const { return error_; }

 private:
  void clean_directory();
  /// Returns false if `result` is an error.
  bool finish_task(const Result<void>& result);
  void start_creation(uint64_t size_bytes, bool is_zero_filled, bool is_reserve);
  void finish_creation(Result<std::shared_ptr<LogFile>> created, bool is_reserve);

  Environment& environment_;
  const std::string directory_;
  const std::vector<std::string> unused_paths_;
  const std::function<void()> on_ready_;
  std::vector<std::shared_ptr<LogFile>> spare_files_;
  std::shared_ptr<LogFile> reserve_file_;
  const uint64_t reserve_bytes_;
  bool is_directory_clean_ = false;
  bool is_task_running_ = false;
  std::optional<Error> error_;
};

}  // namespace nyala
