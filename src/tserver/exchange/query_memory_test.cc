#include "tserver/exchange/query_memory.h"

#include <gtest/gtest.h>

#include <optional>

namespace nyala {
namespace {

constexpr size_t kMebibyte = 1 << 20;

class QueryMemoryTest : public testing::Test {
 protected:
  ReadMemory read_memory_{64 * kMebibyte, [] {}};
  std::optional<QueryMemory> memory_{read_memory_};
};

TEST_F(QueryMemoryTest, lets_one_task_finish_beyond_half_of_the_limit) {
  MemoryCharge output(*memory_, MemoryCharge::Kind::kOutput);
  std::optional<MemoryCharge> first(std::in_place, *memory_, MemoryCharge::Kind::kTask);
  MemoryCharge second(*memory_, MemoryCharge::Kind::kTask);
  output.add_bytes(17 * kMebibyte);
  EXPECT_TRUE(memory_->should_spill());
  first->add_bytes(10 * kMebibyte);
  second.add_bytes(16 * kMebibyte);
  EXPECT_TRUE(first->check_task_limit());
  EXPECT_EQ(second.check_task_limit().error().code, ErrorCode::kResourceExhausted);
  first.reset();
  EXPECT_TRUE(second.check_task_limit());
  second.add_bytes(1);
  EXPECT_EQ(second.check_task_limit().error().code, ErrorCode::kLimitExceeded);
}

TEST_F(QueryMemoryTest, charge_that_outlives_it_starts_no_waiting_read) {
  std::optional<MemoryCharge> charge(std::in_place, *memory_, MemoryCharge::Kind::kTask);
  charge->add_bytes(80 * kMebibyte);
  bool is_started = false;
  ASSERT_FALSE(read_memory_.reserve_bytes(1, [&] { is_started = true; }));
  memory_.reset();
  charge.reset();
  EXPECT_FALSE(is_started);
}

}  // namespace
}  // namespace nyala
