#include "storage/format/numeric_frame.h"

#include <algorithm>
#include <limits>
#include <numeric>

#include "common/data/types.h"

namespace nyala::storage {
namespace {

constexpr uint64_t kMaxMultiplier = 1'000'000'000;

}  // namespace

IntegerFrame choose_integer_frame(IntegerSpread spread, uint8_t min_width) {
  using Limits = std::numeric_limits<int64_t>;
  const uint64_t range = static_cast<uint64_t>(spread.max) - static_cast<uint64_t>(spread.min);
  IntegerFrame frame{.width = std::max(min_width, get_width_for(range))};
  if (frame.width == 8) {
    // The divisor of a page's first few values is large by chance, but has the real one as a
    // factor.
    if (spread.divisor > kMaxMultiplier) spread.divisor = std::gcd(spread.divisor, kMaxMultiplier);
    if (min_width == 8 || get_width_for(range / spread.divisor) == 8) return frame;
    frame.multiplier = static_cast<uint32_t>(spread.divisor);
    frame.width = std::max(min_width, get_width_for(range / spread.divisor));
  }
  const uint64_t max_element = get_max_element(frame.width);
  const uint64_t room = (max_element - range / frame.multiplier) / 2 * frame.multiplier;
  if (frame.multiplier != 1) {
    frame.base = static_cast<uint64_t>(spread.min) - room;
  } else if (spread.min < 0 || static_cast<uint64_t>(spread.max) > max_element) {
    // Kernels require that narrow elements do not wrap.
    frame.base = static_cast<uint64_t>(std::clamp<Int128>(Int128{spread.min} - room, Limits::min(),
                                                          Int128{Limits::max()} - max_element));
  }
  return frame;
}

bool try_scale_doubles(std::span<const double> values, size_t exponent,
                       std::span<int64_t> integers) {
  for (size_t index = 0; index < values.size(); ++index) {
    if (!try_scale_double(values[index], exponent, integers[index])) return false;
  }
  return true;
}

}  // namespace nyala::storage
