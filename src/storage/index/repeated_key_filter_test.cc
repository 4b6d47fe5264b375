#include "storage/index/repeated_key_filter.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <span>
#include <vector>

namespace nyala::storage {
namespace {

constexpr size_t kMaxKeyCount = 100;

/// Checks the result for each key, and returns the number of passes.
size_t check_filter(std::span<const std::string> keys) {
  RepeatedKeyFilter filter;
  size_t pass_count = 0;
  size_t covered_count = 0;
  for (std::optional<HashRange> covered; !covered || covered->last != UINT64_MAX;) {
    ++pass_count;
    for (const std::string& key : keys) filter.add_key(HashedKey(key), kMaxKeyCount);
    EXPECT_LT(filter.get_size_bytes(), 31 * kMaxKeyCount);
    covered = filter.finish_pass(kMaxKeyCount);
    if (!covered) continue;
    for (size_t index = 0; index < keys.size(); ++index) {
      const uint64_t hash = HashedKey(keys[index]).hash;
      if (!covered->has_hash(hash)) continue;
      ++covered_count;
      EXPECT_EQ(filter.consume_key(hash),
                std::ranges::contains(keys.subspan(index + 1), keys[index]));
    }
    filter.discard_result();
  }
  EXPECT_EQ(covered_count, keys.size());
  return pass_count;
}

TEST(RepeatedKeyFilter, finds_exactly_the_repeated_keys_in_bounded_memory) {
  std::vector<std::string> keys;
  for (int number = 0; number < 2000; ++number) keys.push_back(fmt::format("{:04}", number));
  EXPECT_EQ(check_filter(keys), 1);
  keys.insert(keys.end(), {"1999", "0003", "1500", "0003"});
  EXPECT_GT(check_filter(keys), 20);
  EXPECT_EQ(check_filter(std::span(keys).last(50)), 1);
  keys.append_range(std::vector(keys));
  check_filter(keys);
}

}  // namespace
}  // namespace nyala::storage
