// An immutable file of sorted records, with its index on disk.
// docs/internals/formats/tablet-files.md has the bytes. Every method blocks.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/ids.h"
#include "io/file_system.h"

namespace nyala {

/// The values are part of the file format.
enum class RecordKind : uint8_t { kSummary, kRows, kBinding };

struct RecordKey {
  RecordKind kind = RecordKind::kSummary;
  ClientId client_id;
  uint64_t sequence = 0;

  friend auto operator<=>(const RecordKey&, const RecordKey&) = default;
};

/// Stored as it is in memory.
struct RecordFile {
  std::string get_name() const;

  uint64_t number = 0;
  /// The root block ends the file.
  uint64_t root_offset = 0;
  uint64_t size_bytes = 0;
};

inline constexpr std::string_view kRecordFilePrefix = "producers-";

class RecordFileWriter {
 public:
  explicit RecordFileWriter(std::shared_ptr<File> file) : file_(std::move(file)) {}

  /// Requires ascending keys.
  Result<void> append_record(const RecordKey& key, std::string_view value);
  /// Writes the rest and syncs the file.
  Result<RecordFile> finish_file(uint64_t number);

 private:
  struct Block {
    std::string bytes;
    RecordKey last_key;
  };

  void append_to_level(size_t level, const RecordKey& key, std::string_view value);
  /// Returns the block's offset and size, as its parent stores them.
  std::string finish_block(size_t level);
  Result<void> write_output();

  std::shared_ptr<File> file_;
  /// The unfinished block of each level, the leaf first.
  std::vector<Block> blocks_{1};
  std::string output_;
  uint64_t written_bytes_ = 0;
};

class RecordCursor {
 public:
  /// Starts at the first record at or above `key`.
  static Result<RecordCursor> open_cursor(std::shared_ptr<File> file, const RecordFile& location,
                                          const RecordKey& key);

  bool is_at_end() const { return path_.empty(); }
  /// These three require !is_at_end().
  const RecordKey& get_key() const { return path_.back().key; }
  std::string_view get_value() const { return path_.back().value; }
  Result<void> advance_record() { return seek_record({}); }

 private:
  struct Position {
    SharedBytes block;
    bool is_leaf = false;
    std::string_view remaining;
    RecordKey key;
    std::string_view value;
  };

  Result<void> enter_block(uint64_t offset, uint64_t size_bytes);
  /// Moves to the first later record at or above `key`.
  Result<void> seek_record(const RecordKey& key);

  std::shared_ptr<File> file_;
  /// From the root to a leaf.
  std::vector<Position> path_;
};

}  // namespace nyala
