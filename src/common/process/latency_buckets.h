#pragma once

#include <array>

namespace nyala {

/// The upper bounds of a latency histogram in seconds, from 50 microseconds to about 70 minutes.
inline constexpr auto kLatencyBounds = [] {
  std::array<double, 46> bounds{50e-6};
  for (size_t index = 1; index < bounds.size(); ++index) bounds[index] = 1.5 * bounds[index - 1];
  return bounds;
}();

}  // namespace nyala
