#include "storage/write/tombstone_clock.h"

#include <gtest/gtest.h>

#include "common/random.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

TEST(TombstoneClockTest, expires_each_tombstone_by_its_age_without_the_skipped_intervals) {
  constexpr Duration kRetention = 30s;
  Random random(1);
  TombstoneClock clock;
  Timestamp now = make_timestamp(1000s);
  // The expiry and the age of one tombstone per entry.
  std::vector<std::pair<Timestamp, Duration>> tombstones;
  for (int entry_index = 0; entry_index < 500; ++entry_index) {
    const Duration interval = std::chrono::seconds(2 << random.draw_below(5));
    const Timestamp previous = std::exchange(now, add_duration(now, interval));
    if (random.draw_bool(0.5)) {
      const Timestamp expected = clock.map_timestamp(previous, kRetention);
      ASSERT_TRUE(clock.skip_interval(previous, now));
      clock.remove_expired_intervals(previous, kRetention);
      ASSERT_EQ(clock.map_timestamp(previous, kRetention), expected);
    } else {
      for (auto& [expiry, age] : tombstones) age += interval;
      tombstones.emplace_back(add_duration(now, kRetention), 0s);
    }
    std::string encoded;
    ByteWriter writer(encoded);
    clock.write_clock(writer);
    ByteReader reader(encoded);
    clock = TombstoneClock::read_clock(reader);
    ASSERT_LT(encoded.size(), 300);
    for (const auto& [expiry, age] : tombstones)
      ASSERT_EQ(expiry > clock.map_timestamp(now, kRetention), age < kRetention);
  }
}

}  // namespace
}  // namespace nyala
