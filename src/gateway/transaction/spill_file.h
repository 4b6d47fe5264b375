// An unnamed temporary file in the data directory. It disappears with its process.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace nyala {

/// Requires C++ mode. Every method throws on an I/O error.
class SpillFile {
 public:
  SpillFile();
  ~SpillFile();
  SpillFile(const SpillFile&) = delete;
  SpillFile& operator=(const SpillFile&) = delete;

  /// Returns the offset of `bytes`.
  uint64_t append_bytes(std::string_view bytes);
  std::string read_bytes(uint64_t offset, size_t size_bytes) const;
  /// Allocates the file as zeros and maps it. The mapping outlives this object, until munmap.
  void* map_zeros(size_t size_bytes);

 private:
  int descriptor_ = -1;
  uint64_t size_bytes_ = 0;
};

}  // namespace nyala
