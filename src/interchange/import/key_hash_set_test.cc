#include "interchange/import/key_hash_set.h"

#include <gtest/gtest.h>

#include <random>

#include "common/check.h"

namespace nyala {
namespace {

TEST(KeyHashSetTest, FindsTheSameDuplicatesWithAnyMemoryLimit) {
  const ProgressObserver observer{
      .report_progress = [](std::string_view, double) { return Result<void>(); }};
  // With distinct keys: several passes per partition, one pass, and no spill.
  for (const size_t max_hash_count : {2048, 16'384, 1'000'000}) {
    for (const uint64_t key_count :
         {uint64_t{1}, uint64_t{1000}, uint64_t{1'000'000}, UINT64_MAX}) {
      SCOPED_TRACE(fmt::format("max_hash_count={} key_count={}", max_hash_count, key_count));
      KeyHashSet hash_set(max_hash_count, /*partition_count=*/4);
      absl::flat_hash_set<uint64_t> keys;
      DuplicateHashes expected;
      std::mt19937_64 random(key_count);
      for (int row = 0; row < 30'000; ++row) {
        const uint64_t key = random() % key_count;
        const KeyHash hash = compute_key_hash(std::to_string(key));
        ASSERT_TRUE(hash_set.add_hash(hash));
        if (keys.insert(key).second) continue;
        ++expected.duplicate_count;
        expected.examples.insert(hash);
      }
      const DuplicateHashes actual = check_ok(hash_set.find_duplicates(observer));
      EXPECT_EQ(actual.duplicate_count, expected.duplicate_count);
      EXPECT_EQ(actual.examples, expected.examples);
    }
  }
}

}  // namespace
}  // namespace nyala
