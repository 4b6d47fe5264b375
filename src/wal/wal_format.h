// The framing of batches and records. docs/internals/formats/wal.md specifies it.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/result.h"
#include "io/file_system.h"
#include "wal/wal_position.h"

namespace nyala {

inline constexpr uint32_t kWalFormatVersion = 2;
inline constexpr size_t kRecordHeaderBytes = 8;

/// Starts every write. A batch occupies whole disk blocks.
struct BatchHeader {
  uint32_t magic = 0;
  uint32_t format_version = 0;
  /// Random for each run of the process, so that the remains of a torn batch do not verify as part
  /// of the batch that is later written at the same position.
  uint64_t salt = 0;
  /// Of this header. Everything before it was durable when the batch was written.
  WalPosition position;
  /// The segments before it are released once this batch is durable.
  WalPosition start_position;
  /// Of the header and the records, without padding.
  uint64_t size_bytes = 0;
  /// Of the members above. It has no seed, so that every release can read format_version.
  uint64_t checksum = 0;
  /// The same hash, seeded with the secret key of the file. Row values can imitate everything but
  /// this. Format version 1 lacks the member.
  uint64_t keyed_checksum = 0;

  size_t get_header_bytes() const {
    return format_version == 1 ? offsetof(BatchHeader, keyed_checksum) : sizeof(BatchHeader);
  }
  bool has_key(uint64_t file_key) const;
};
static_assert(sizeof(BatchHeader) == 56);

constexpr uint64_t round_to_blocks(uint64_t size_bytes) {
  return (size_bytes + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes;
}

/// Overwrites the start of `batch` with its header, and pads it to whole blocks.
void finish_batch(std::string& batch, uint64_t file_key, uint64_t salt, WalPosition position,
                  WalPosition start_position);

/// Returns the header at the start of `bytes`, if its magic number and checksum are right. That
/// does not prove that the log wrote it.
std::optional<BatchHeader> parse_batch_header(std::string_view bytes);

/// A record's checksum covers its position, so stale data in a recycled segment does not verify.
constexpr uint64_t get_record_seed(uint64_t salt, WalPosition position) {
  return salt ^ position.value;
}

/// Appends a record that holds the concatenation of `prefix` and `suffix`.
void write_record(std::string& output, uint64_t seed, std::string_view prefix,
                  std::string_view suffix);

/// Reads a record and returns its contents, or marks `reader` as failed.
std::string_view parse_record(ByteReader& reader, uint64_t seed);

/// Receives the records of a log in order. `contents` is valid during the call.
using RecordVisitor = std::function<Result<void>(WalPosition position, std::string_view contents)>;

/// A segment or a spill file.
struct LogFile {
  std::string path;
  std::shared_ptr<File> file;
  uint64_t size_bytes = 0;

  /// Derives from the random name of a segment, which survives any damage to its contents.
  uint64_t get_key() const;
};

/// Stays readable whatever happens to the log: a segment is not recycled while it is referenced.
struct RecordLocation {
  std::shared_ptr<const LogFile> log_file;
  uint64_t offset = 0;
  uint64_t seed = 0;
};

/// Returns the record's contents. Blocks, and is thread-safe. Errors: kCorruption and
/// resource errors.
Result<SharedBytes> read_record(const RecordLocation& location);

/// Opens `path` for reading and writing.
Result<std::shared_ptr<LogFile>> open_log_file(FileSystem& file_system, std::string path);

/// Returns the first `max_bytes` of the file, or all of a shorter one.
Result<std::string> read_log_file(const LogFile& log_file, uint64_t max_bytes);

}  // namespace nyala
