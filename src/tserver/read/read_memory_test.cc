#include "tserver/read/read_memory.h"

#include <gmock/gmock.h>

namespace nyala {
namespace {

constexpr size_t kMebibyte = 1 << 20;

class ReadMemoryTest : public testing::Test {
 protected:
  bool reserve_mebibytes(size_t count) {
    return memory_.reserve_bytes(count * kMebibyte, [this, count] { admitted_.push_back(count); });
  }

  ReadMemory memory_{64 * kMebibyte, [] {}};
  std::vector<size_t> admitted_;
};

TEST_F(ReadMemoryTest, only_small_preferred_reservations_exceed_half_of_the_capacity) {
  EXPECT_TRUE(reserve_mebibytes(54));
  EXPECT_FALSE(memory_.try_reserve_spare_bytes(kMebibyte));
  EXPECT_FALSE(memory_.try_reserve_spare_bytes(2 * kMebibyte, /*is_preferred=*/true));
  for (const bool expected : {true, true, false})
    EXPECT_EQ(memory_.try_reserve_spare_bytes(kMebibyte, /*is_preferred=*/true), expected);
}

TEST_F(ReadMemoryTest, admits_large_reads_in_order_and_small_ones_at_once) {
  EXPECT_TRUE(reserve_mebibytes(40));
  EXPECT_FALSE(reserve_mebibytes(30));
  EXPECT_FALSE(reserve_mebibytes(2));
  EXPECT_TRUE(reserve_mebibytes(1));
  EXPECT_FALSE(memory_.try_reserve_spare_bytes(1));
  memory_.release_bytes(40 * kMebibyte, 0);
  EXPECT_THAT(admitted_, testing::ElementsAre(30, 2));
  EXPECT_EQ(memory_.get_used_bytes(), 33 * kMebibyte);
}

TEST_F(ReadMemoryTest, runs_a_read_above_the_limit_alone) {
  EXPECT_TRUE(reserve_mebibytes(2));
  EXPECT_FALSE(reserve_mebibytes(100));
  memory_.release_bytes(2 * kMebibyte, 0);
  EXPECT_THAT(admitted_, testing::ElementsAre(100));
  EXPECT_FALSE(reserve_mebibytes(1));
}

TEST_F(ReadMemoryTest, waits_for_unsent_responses_and_for_resident_memory) {
  memory_.set_response_bytes(60 * kMebibyte);
  EXPECT_FALSE(reserve_mebibytes(10));
  memory_.set_response_bytes(0);
  memory_.set_free_bytes(8 * kMebibyte);
  EXPECT_FALSE(reserve_mebibytes(9));
  memory_.set_free_bytes(9 * kMebibyte);
  EXPECT_THAT(admitted_, testing::ElementsAre(10, 9));
}

}  // namespace
}  // namespace nyala
