#include "tserver/permit/memory_pool.h"

#include <gmock/gmock.h>

#include <set>

#include "common/check.h"
#include "sim/simulation.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;
using enum MemoryPool::Account;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kMebibyte = 1 << 20;

class MemoryPoolTest : public testing::Test {
 protected:
  /// The holder has started `id` seconds after the epoch.
  Result<bool> try_reserve_memory(int id, size_t size_mib, MemoryPool::Account account,
                                  size_t waiting_mib = 0) {
    return pool_.reserve_bytes(holders_[id],
                               {.size_bytes = size_mib * kMebibyte,
                                .account = account,
                                .start_time = MonotonicTime(std::chrono::seconds(id)),
                                .waiting_bytes = waiting_mib * kMebibyte,
                                .is_abandoned = [this, id] { return abandoned_ids_.contains(id); },
                                .on_granted = [this, id] { resumed_ids_.push_back(id); }});
  }
  bool reserve_memory(int id, size_t size_mib, MemoryPool::Account account) {
    return check_ok(try_reserve_memory(id, size_mib, account));
  }
  void release_holder(int id) { pool_.release_holder(holders_.at(id)); }
  /// Returns the reservation of the next run in MiB, or 0 if the holder may continue.
  size_t grow_holder(int id, size_t size_mib, MemoryPool::Account account) {
    pool_.add_bytes(holders_[id], size_mib * kMebibyte);
    return pool_.check_holder(holders_[id], account).value_or(0) / kMebibyte;
  }
  std::vector<int> take_resumed_ids() {
    simulation_->run_for(1s);
    return std::exchange(resumed_ids_, {});
  }
  /// Holders 1 and 2 fill the heavy account, and holder 3 exceeds it.
  void fill_heavy_account() {
    for (const int id : {1, 2, 3}) ASSERT_TRUE(reserve_memory(id, 16, kHeavy));
  }

  const std::unique_ptr<Simulation> simulation_ = Simulation::create_simulation({.seed = 1});
  MemoryPool pool_{simulation_->get_machine("server").start_process([] {}).get_loop(),
                   64 * kMebibyte, [] {}};
  std::map<int, MemoryPool::Holder> holders_;
  std::set<int> abandoned_ids_;
  std::vector<int> resumed_ids_;
};

TEST_F(MemoryPoolTest, grants_heavy_reservations_by_start_time) {
  fill_heavy_account();
  for (const int id : {6, 4, 5}) EXPECT_FALSE(reserve_memory(id, 16, kHeavy));
  release_holder(3);
  EXPECT_THAT(take_resumed_ids(), ElementsAre(4));
  abandoned_ids_.insert(5);
  release_holder(4);
  EXPECT_THAT(take_resumed_ids(), ElementsAre(5, 6));
  EXPECT_EQ(pool_.get_used_bytes(), 48 * kMebibyte);
}

TEST_F(MemoryPoolTest, lighter_holders_never_wait_for_heavier_ones) {
  fill_heavy_account();
  EXPECT_EQ(grow_holder(3, 200, kHeavy), 0);
  EXPECT_FALSE(reserve_memory(4, 16, kHeavy));
  pool_.set_response_bytes(32 * kMebibyte);
  pool_.set_free_bytes(0);
  for (const int id : {5, 6}) EXPECT_TRUE(reserve_memory(id, 4, kMedium));
  EXPECT_FALSE(reserve_memory(7, 4, kMedium));
  EXPECT_TRUE(reserve_memory(8, 8, kLight));
  EXPECT_FALSE(reserve_memory(9, 1, kLight));
  release_holder(5);
  release_holder(8);
  EXPECT_THAT(take_resumed_ids(), ElementsAre(7, 9));
}

TEST_F(MemoryPoolTest, light_holders_use_all_free_memory) {
  for (int id = 0; id < 8; ++id) EXPECT_TRUE(reserve_memory(id, 8, kLight));
  EXPECT_FALSE(reserve_memory(8, 1, kLight));
  EXPECT_TRUE(reserve_memory(9, 1, kHeavy)) << "heavy work must not starve";
}

TEST_F(MemoryPoolTest, holder_within_its_grant_continues) {
  fill_heavy_account();
  for (const int id : {1, 2, 3}) EXPECT_EQ(grow_holder(id, 16, kHeavy), 0);
  EXPECT_EQ(pool_.get_used_bytes(), 48 * kMebibyte);
}

TEST_F(MemoryPoolTest, one_holder_grows_beyond_the_heavy_account) {
  for (const int id : {1, 2}) ASSERT_TRUE(reserve_memory(id, 1, kLight));
  EXPECT_EQ(grow_holder(1, 40, kLight), 0);
  EXPECT_EQ(grow_holder(2, 4, kLight), 16);
  release_holder(1);
  EXPECT_EQ(grow_holder(2, 40, kLight), 0);
}

TEST_F(MemoryPoolTest, holder_that_becomes_heavy_does_not_overtake) {
  fill_heavy_account();
  ASSERT_FALSE(reserve_memory(4, 16, kHeavy));
  ASSERT_TRUE(reserve_memory(5, 4, kLight));
  EXPECT_EQ(grow_holder(5, 4, kMedium), 0);
  EXPECT_EQ(grow_holder(5, 0, kHeavy), 4);
}

TEST_F(MemoryPoolTest, reservation_above_the_limit_runs_without_other_heavy_work) {
  MemoryPool::assign_heavy_account(holders_[0]);
  pool_.add_bytes(holders_[0], 17 * kMebibyte);
  ASSERT_TRUE(reserve_memory(1, 2, kHeavy));
  EXPECT_FALSE(reserve_memory(2, 100, kLight));
  release_holder(1);
  EXPECT_THAT(take_resumed_ids(), ElementsAre(2));
  EXPECT_FALSE(reserve_memory(3, 1, kHeavy));
}

TEST_F(MemoryPoolTest, waits_for_unsent_responses_and_for_resident_memory) {
  pool_.set_response_bytes(60 * kMebibyte);
  EXPECT_FALSE(reserve_memory(1, 10, kHeavy));
  EXPECT_FALSE(reserve_memory(2, 6, kLight));
  pool_.set_response_bytes(0);
  EXPECT_THAT(take_resumed_ids(), ElementsAre(2, 1));
  pool_.set_free_bytes(4 * kMebibyte);
  EXPECT_FALSE(reserve_memory(3, 5, kLight));
  pool_.set_free_bytes(5 * kMebibyte);
  EXPECT_THAT(take_resumed_ids(), ElementsAre(3));
}

TEST_F(MemoryPoolTest, only_small_preferred_spare_memory_exceeds_half_of_the_capacity) {
  for (int id = 0; id < 9; ++id) ASSERT_TRUE(reserve_memory(id, 6, kLight));
  EXPECT_FALSE(pool_.try_add_spare_bytes(holders_[0], kMebibyte, /*is_preferred=*/false));
  EXPECT_FALSE(pool_.try_add_spare_bytes(holders_[0], 2 * kMebibyte, /*is_preferred=*/true));
  for (const bool expected : {true, true, false}) {
    EXPECT_EQ(pool_.try_add_spare_bytes(holders_[0], kMebibyte, /*is_preferred=*/true), expected);
  }
}

TEST_F(MemoryPoolTest, rejects_reservations_beyond_the_size_of_its_queue) {
  fill_heavy_account();
  EXPECT_FALSE(check_ok(try_reserve_memory(4, 1, kHeavy)));
  EXPECT_FALSE(check_ok(try_reserve_memory(5, 1, kHeavy, /*waiting_mib=*/6)));
  EXPECT_EQ(try_reserve_memory(6, 1, kHeavy, /*waiting_mib=*/6).error().code,
            ErrorCode::kResourceExhausted);
  abandoned_ids_.insert(5);
  pool_.set_free_bytes(SIZE_MAX);
  EXPECT_THAT(take_resumed_ids(), ElementsAre(5));
  EXPECT_FALSE(check_ok(try_reserve_memory(6, 1, kHeavy, /*waiting_mib=*/6)));
}

TEST_F(MemoryPoolTest, release_after_the_shutdown_resumes_nothing) {
  fill_heavy_account();
  ASSERT_FALSE(reserve_memory(4, 1, kHeavy));
  pool_.drop_reservations();
  release_holder(3);
  EXPECT_THAT(take_resumed_ids(), IsEmpty());
}

}  // namespace
}  // namespace nyala
