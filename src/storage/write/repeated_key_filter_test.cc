#include "storage/write/repeated_key_filter.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <span>
#include <vector>

#include "storage/testing/test_machine.h"

namespace nyala::storage {
namespace {

constexpr size_t kMaxKeyCount = 400;

/// Checks the result for each key, and returns the number of passes.
size_t check_filter(std::span<const std::string> keys, bool has_disk = true) {
  testing::TestMachine machine(1, {});
  RepeatedKeyFilter filter(kMaxKeyCount, [&] {
    return machine.get_file_system().open_file(has_disk ? "/hashes" : "/absent/hashes",
                                               OpenMode::kCreate);
  });
  size_t pass_count = 0;
  do {
    ++pass_count;
    for (const std::string& key : keys) filter.add_key(HashedKey(key));
    EXPECT_EQ(filter.get_size_bytes() < 31 * kMaxKeyCount, has_disk || pass_count == 1);
  } while (check_ok(filter.finish_pass()));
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
  EXPECT_EQ(check_filter(keys), 2);
  EXPECT_EQ(check_filter(keys, /*has_disk=*/false), 2);
  EXPECT_EQ(check_filter(std::span(keys).last(50)), 1);
}

}  // namespace
}  // namespace nyala::storage
