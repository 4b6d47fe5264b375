// A seeded generator whose sequence is the same in every build.
#pragma once

#include <cstdint>
#include <limits>

namespace nyala {

/// SplitMix64. Satisfies std::uniform_random_bit_generator. Not thread-safe, not cryptographic.
class Random {
 public:
  using result_type = uint64_t;

  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t draw_uint64() {
    uint64_t mixed = state_ += 0x9e3779b97f4a7c15;
    mixed = (mixed ^ (mixed >> 30)) * 0xbf58476d1ce4e5b9;
    mixed = (mixed ^ (mixed >> 27)) * 0x94d049bb133111eb;
    return mixed ^ (mixed >> 31);
  }
  /// Returns a value in [0, bound).
  uint64_t draw_below(uint64_t bound) {
    return static_cast<uint64_t>((static_cast<unsigned __int128>(draw_uint64()) * bound) >> 64);
  }
  /// Returns a value in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_uint64() >> 11) * 0x1p-53; }
  bool draw_bool(double probability) { return draw_fraction() < probability; }

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }
  uint64_t operator()() { return draw_uint64(); }

 private:
  uint64_t state_;
};

}  // namespace nyala
