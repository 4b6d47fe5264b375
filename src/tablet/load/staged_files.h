// The load files that one replica builds from a transaction's staged chunks, so that the commit
// attaches them instead of executing their rows. docs/internals/loads.md describes them.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <string>

namespace nyala {

/// Has the rows that the chunks from its first one on insert into an empty store.
struct StagedFile {
  uint32_t end_chunk_index = 0;
  uint32_t schema_version = 0;
  uint64_t row_count = 0;
  std::string path;
};

/// Connects the builder with the TransactionBody. No result depends on the files, so they are
/// neither saved nor copied. Thread-safe.
class StagedFiles {
 public:
  /// The file must exist for as long as the body does.
  void add_file(uint32_t first_chunk_index, StagedFile file) {
    const std::lock_guard lock(mutex_);
    files_.emplace(first_chunk_index, std::move(file));
  }

  /// Call it at the start of each chunk of the execution.
  std::optional<StagedFile> take_file(uint32_t first_chunk_index) {
    is_executing_ = true;
    const std::lock_guard lock(mutex_);
    auto file = files_.extract(first_chunk_index);
    return file ? std::optional(std::move(file.mapped())) : std::nullopt;
  }
  bool is_executing() const { return is_executing_; }

  /// While set, the prepare should wait for further files.
  void set_incomplete(bool is_incomplete) { is_incomplete_ = is_incomplete; }
  bool is_incomplete() const { return is_incomplete_; }

 private:
  /// Guards files_.
  std::mutex mutex_;
  std::map<uint32_t, StagedFile> files_;
  std::atomic<bool> is_executing_ = false;
  std::atomic<bool> is_incomplete_ = false;
};

}  // namespace nyala
