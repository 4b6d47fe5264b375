// The messages of a source transaction of any size.
#pragma once

#include <cstdio>
#include <memory>
#include <string>

#include "common/bytes.h"
#include "common/result.h"

namespace nyala {

/// Keeps up to `max_memory_bytes` in memory, and more in an unlinked file in TMPDIR.
class MessageSpool {
 public:
  explicit MessageSpool(size_t max_memory_bytes = 32 << 20) : max_memory_bytes_(max_memory_bytes) {}

  Result<void> append_message(std::string_view message);
  /// Empties the spool. ByteReader::read_string returns each message of the result.
  Result<SharedBytes> take_messages();

 private:
  Result<void> spill_buffer();

  const size_t max_memory_bytes_;
  std::string buffer_;
  std::shared_ptr<std::FILE> file_;
};

}  // namespace nyala
