// The delay between the attempts of an operation that keeps failing.
#pragma once

#include <algorithm>
#include <cstddef>

namespace nyala {

/// Exponential backoff. `Delay` is a duration or a count of ticks.
template <class Delay>
struct Backoff {
  /// Returns the delay after another failure. `previous_delay` is zero after a success.
  constexpr Delay get_next_delay(Delay previous_delay) const {
    return std::clamp<Delay>(previous_delay * growth_permille / 1000, first_delay, max_delay);
  }
  /// Returns the delay after `failure_count` consecutive failures.
  constexpr Delay get_delay(size_t failure_count) const {
    Delay delay{};
    while (failure_count-- > 0 && delay < max_delay) delay = get_next_delay(delay);
    return delay;
  }

  Delay first_delay;
  Delay max_delay;
  /// Each delay is this many thousandths of the previous one.
  int growth_permille = 2000;
};

}  // namespace nyala
