#include "io/read_buffer_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

#include "common/random.h"
#include "io/file_system.h"

namespace nyala {
namespace {

TEST(ReadBufferPoolTest, concurrent_buffers_are_aligned_and_disjoint_beyond_the_capacity) {
  constexpr size_t kBufferCount = 8;
  ReadBufferPool pool(4 << 20);
  std::vector<std::jthread> threads(4);
  for (size_t thread_index = 0; thread_index < threads.size(); ++thread_index) {
    threads[thread_index] = std::jthread([&pool, thread_index] {
      Random random(thread_index);
      std::array<ReadBuffer, kBufferCount> buffers;
      for (int step = 0; step < 300; ++step) {
        const size_t index = random.draw_below(kBufferCount);
        const auto marker = static_cast<char>(thread_index * kBufferCount + index);
        ReadBuffer& buffer = buffers[index];
        EXPECT_EQ(buffer.bytes.size(), std::ranges::count(buffer.bytes, marker));
        const size_t size_bytes = random.draw_below(size_t{1} << random.draw_below(22));
        buffer = pool.allocate_buffer(size_bytes, kDiskBlockBytes);
        EXPECT_EQ(size_bytes, buffer.bytes.size());
        EXPECT_EQ(0, reinterpret_cast<uintptr_t>(buffer.bytes.data()) % kDiskBlockBytes);
        std::ranges::fill(buffer.bytes, marker);
      }
    });
  }
}

TEST(ReadBufferPoolTest, reuses_released_memory) {
  constexpr size_t kSizeBytes = 1 << 20;
  ReadBufferPool pool(2 * kSizeBytes);
  const char* address = pool.allocate_buffer(kSizeBytes).bytes.data();
  const ReadBuffer first = pool.allocate_buffer(1);
  EXPECT_EQ(0, first.bytes.data() - address);
  EXPECT_EQ(kSizeBytes, pool.allocate_buffer(kSizeBytes).bytes.data() - address);
}

}  // namespace
}  // namespace nyala
