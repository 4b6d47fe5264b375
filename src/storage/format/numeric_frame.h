// How pages and files represent numbers as small unsigned integers.
#pragma once

#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <span>

namespace nyala::storage {

constexpr uint64_t get_max_element(size_t width) {
  return (uint64_t{1} << (4 * width) << (4 * width)) - 1;
}

/// Returns 0, 1, 2, 4 or 8.
constexpr uint8_t get_width_for(uint64_t max_element) {
  const unsigned byte_count = (std::bit_width(max_element) + 7) / 8;
  return byte_count == 0 ? 0 : static_cast<uint8_t>(std::bit_ceil(byte_count));
}

/// A set of integers: each is `min` plus a multiple of `divisor`, up to `max`.
struct IntegerSpread {
  int64_t min = 0;
  int64_t max = 0;
  uint64_t divisor = 1;
};

/// An integer is base + multiplier * element, wrapping, with unsigned elements of `width` bytes.
struct IntegerFrame {
  uint64_t base = 0;
  uint32_t multiplier = 1;
  uint8_t width = 0;
};

/// Returns the narrowest frame of at least `min_width` for `spread`. It leaves equal room on both
/// sides, so that a drifting column changes its frame a logarithmic number of times. A scan has to
/// expand elements with a multiplier, so one is used only to avoid a width of 8.
IntegerFrame choose_integer_frame(IntegerSpread spread, uint8_t min_width);

/// A scaled double is an integer divided by one of these.
inline constexpr std::array kPowersOfTen = {1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10};

inline double unscale_double(int64_t integer, size_t exponent) {
  return static_cast<double>(integer) / kPowersOfTen[exponent];
}

/// Returns true if unscale_double gives exactly `value` for some integer, and sets `integer`.
inline bool try_scale_double(double value, size_t exponent, int64_t& integer) {
  const double scaled = value * kPowersOfTen[exponent];
  if (!(std::fabs(scaled) < 0x1p51)) return false;
  integer = static_cast<int64_t>(scaled + std::copysign(0.5, scaled));
  return std::bit_cast<uint64_t>(unscale_double(integer, exponent)) ==
         std::bit_cast<uint64_t>(value);
}

/// The same for every value.
bool try_scale_doubles(std::span<const double> values, size_t exponent,
                       std::span<int64_t> integers);

}  // namespace nyala::storage
