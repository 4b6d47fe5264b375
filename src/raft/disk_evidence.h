// What a starting server knows about a disk that it cannot show to be current.
#pragma once

#include <cstdint>

namespace nyala {

enum class DiskEvidence : uint8_t {
  /// As after a reboot.
  kNone,
  /// The server has run with a later or another state of the disk.
  kContradicted
};

}  // namespace nyala
