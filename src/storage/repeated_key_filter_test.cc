#include "storage/repeated_key_filter.h"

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
  RepeatedKeyFilter filter(kMaxKeyCount);
  size_t pass_count = 0;
  do {
    ++pass_count;
    for (const std::string& key : keys) filter.add_key(HashedKey(key));
    EXPECT_LT(filter.get_size_bytes(), 31 * kMaxKeyCount);
  } while (filter.finish_pass());
  for (size_t index = 0; index < keys.size(); ++index) {
    EXPECT_EQ(filter.consume_key(HashedKey(keys[index]).hash),
              std::ranges::contains(keys.subspan(index + 1), keys[index]));
  }
  return pass_count;
}

TEST(RepeatedKeyFilter, finds_exactly_the_repeated_keys_in_bounded_memory) {
  std::vector<std::string> keys;
  for (int number = 0; number < 2000; ++number) keys.push_back(fmt::format("{:04}", number));
  EXPECT_EQ(check_filter(keys), 1);
  keys.insert(keys.end(), {"1999", "0003", "1500", "0003"});
  EXPECT_GT(check_filter(keys), 20);
  EXPECT_EQ(check_filter(std::span(keys).last(50)), 1);
}

}  // namespace
}  // namespace nyala::storage
