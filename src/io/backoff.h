// The delay between the attempts of an operation that keeps failing.
#pragma once

#include <algorithm>

namespace nyala {

/// Exponential backoff. `Delay` is a duration or a count of ticks.
template <class Delay>
struct Backoff {
  /// Returns the delay after another failure. `previous_delay` is zero after a success.
  constexpr Delay get_next_delay(Delay previous_delay) const {
    return std::clamp<Delay>(2 * previous_delay, first_delay, max_delay);
  }

  Delay first_delay;
  Delay max_delay;
};

}  // namespace nyala
