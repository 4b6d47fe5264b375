// The messages of a source transaction of any size.
#pragma once

#include <absl/crc/crc32c.h>

#include <cstdio>
#include <memory>
#include <optional>
#include <string>

#include "common/bytes.h"
#include "common/result.h"

namespace nyala {

struct SpooledMessages {
  /// ByteReader::read_string returns each message.
  SharedBytes bytes;
  /// Set if `bytes` maps a file, whose pages can be read from the disk any number of times.
  std::optional<absl::crc32c_t> checksum;

  /// kUnavailable if the file is damaged: the source can send the transaction again.
  Result<void> verify_checksum() const;
};

/// Keeps up to `max_memory_bytes` in memory, and more in an unlinked file in TMPDIR.
class MessageSpool {
 public:
  explicit MessageSpool(size_t max_memory_bytes = 32 << 20) : max_memory_bytes_(max_memory_bytes) {}

  Result<void> append_message(std::string_view message);
  /// Empties the spool.
  Result<SpooledMessages> take_messages();

 private:
  Result<void> spill_buffer();

  const size_t max_memory_bytes_;
  std::string buffer_;
  std::shared_ptr<std::FILE> file_;
  absl::crc32c_t file_checksum_{};
};

}  // namespace nyala
