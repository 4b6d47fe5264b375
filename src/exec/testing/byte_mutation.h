// Damages encoded messages, for fuzzing their decoders.
#pragma once

#include <string>

#include "common/random.h"

namespace nyala::testing {

inline std::string mutate_bytes(std::string bytes, Random& random) {
  do {
    // Most of the structure is near the start.
    const size_t offset =
        random.draw_below(random.draw_bool(0.5) ? bytes.size() : 24) % bytes.size();
    switch (random.draw_below(5)) {
      case 0:
        bytes[offset] = static_cast<char>(random());
        break;
      case 1:
        bytes[offset] = static_cast<char>(bytes[offset] + (random.draw_bool(0.5) ? 1 : -1));
        break;
      case 2:
        bytes[offset] = static_cast<char>(random.draw_below(32));
        break;
      case 3:
        bytes.insert(offset, 1 + random.draw_below(9), '\xff');
        break;
      default:
        bytes.erase(offset + 1, 1 + random.draw_below(8));
    }
  } while (random.draw_bool(0.3));
  return bytes;
}

}  // namespace nyala::testing
