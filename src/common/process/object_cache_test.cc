#include "common/process/object_cache.h"

#include <gtest/gtest.h>

#include <memory>
#include <set>
#include <vector>

namespace nyala {
namespace {

class ObjectCacheTest : public ::testing::Test {
 protected:
  void* allocate_object(size_t size_bytes) {
    return objects_.emplace_back(std::make_unique_for_overwrite<std::byte[]>(size_bytes)).get();
  }

  std::vector<std::unique_ptr<std::byte[]>> objects_;
  ObjectCache cache_;
};

TEST_F(ObjectCacheTest, returns_an_object_only_for_sizes_that_fit_it) {
  void* const object = allocate_object(ObjectCache::kMaxObjectBytes);
  for (size_t size_bytes = 0; size_bytes <= ObjectCache::kMaxObjectBytes; ++size_bytes) {
    const size_t rounded_bytes = ObjectCache::round_size(size_bytes);
    ASSERT_GE(rounded_bytes, size_bytes);
    ASSERT_LE(rounded_bytes, size_bytes + std::max<size_t>(16, size_bytes / 4));
    ASSERT_FALSE(cache_.try_add_object(object, rounded_bytes - 8));
    ASSERT_TRUE(cache_.try_add_object(object, rounded_bytes));
    ASSERT_EQ(nullptr, cache_.take_object(rounded_bytes + 1));
    ASSERT_EQ(object, cache_.take_object(size_bytes));
    ASSERT_EQ(nullptr, cache_.take_object(size_bytes));
  }
}

TEST_F(ObjectCacheTest, is_bounded_and_frees_every_object_when_it_closes) {
  std::set<void*> cached_objects;
  size_t cached_bytes = 0;
  for (size_t size_bytes = 16; size_bytes <= ObjectCache::kMaxObjectBytes;
       size_bytes = ObjectCache::round_size(size_bytes + 1)) {
    while (cache_.try_add_object(allocate_object(size_bytes), size_bytes)) {
      cached_objects.insert(objects_.back().get());
      cached_bytes += size_bytes;
    }
  }
  EXPECT_GT(cached_bytes, ObjectCache::kMaxTotalBytes / 2);
  EXPECT_LE(cached_bytes, ObjectCache::kMaxTotalBytes);
  cache_.close_cache([&](void* object) { EXPECT_EQ(1, cached_objects.erase(object)); });
  EXPECT_TRUE(cached_objects.empty());
  EXPECT_FALSE(cache_.try_add_object(allocate_object(16), 16));
}

}  // namespace
}  // namespace nyala
