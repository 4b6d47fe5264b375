#include "storage/cache/key_location_cache.h"

#include <gtest/gtest.h>

namespace nyala::storage {
namespace {

/// All results have the same hash.
KeyLocationCache::BlockKey make_block_key(uint64_t block_id, std::string_view key) {
  KeyLocationCache::BlockKey block_key{block_id};
  block_key.key.key = key;
  return block_key;
}

TEST(KeyLocationCache, compares_the_block_and_the_whole_key) {
  MemoryAccount account;
  KeyLocationCache cache(account);
  const std::string key(KeyLocationCache::kMaxKeyBytes, '\0');
  cache.add_row(make_block_key(1, key), 7, 0);
  cache.add_row(make_block_key(1, key + 'x'), 8, 0);
  EXPECT_EQ(cache.find_row(make_block_key(1, key)), 7);
  EXPECT_EQ(cache.find_row(make_block_key(2, key)), std::nullopt);
  for (const std::string& other : {key.substr(1), key.substr(1) + 'x', key + 'x'})
    EXPECT_EQ(cache.find_row(make_block_key(1, other)), std::nullopt);

  for (int count = 0; count < 8; ++count) cache.sweep_cache();
  EXPECT_EQ(account.get_bytes(), 0);
  EXPECT_EQ(cache.find_row(make_block_key(1, key)), std::nullopt);
}

}  // namespace
}  // namespace nyala::storage
