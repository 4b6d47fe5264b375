// Where a task keeps the rows that exceed its memory.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"

namespace nyala {

/// Thread-safe, and its calls may block. Its contents need not survive the task.
class SpillFile {
 public:
  virtual ~SpillFile() = default;

  /// Returns the offset of the bytes.
  virtual Result<uint64_t> append_bytes(std::string_view bytes) = 0;
  /// Requires a part of one earlier append.
  virtual Result<std::string> read_bytes(uint64_t offset, size_t size_bytes) = 0;
};

}  // namespace nyala
