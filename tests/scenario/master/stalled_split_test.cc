// The disks of all of a tablet's replicas fill up during its split, while other servers have space.
#include "scenario/master/master_fixture.h"

namespace nyala {
namespace {

using StalledSplitTest = MasterTest;

TEST_F(StalledSplitTest, it_completes_once_the_disks_have_space) {
  options_.master.balance_delay = 1h;
  size_t stall_count = 0;
  for (Duration delay{}; delay < 400ms && stall_count < 3; delay += 2ms) {
    client_.reset();
    start_cluster(1, 3);
    const TableHandle table = create_table("events", 1);
    check_ok(insert_rows(table, 0, 100));
    add_tservers(3);
    const auto set_disks_full = [this](bool is_full) {
      for (const size_t index : {0, 1, 2}) get_tserver(index).get_machine().set_disk_full(is_full);
    };
    client_->set_tablet_count("events", 2, [](const Result<void>&) {});
    run_for(delay);
    set_disks_full(true);
    run_for(1s);
    if (count_rows(table, {.timeout = 5s})) continue;
    ++stall_count;
    run_for(5min);
    set_disks_full(false);
    ASSERT_TRUE(
        wait_for_status([](const auto& status) { return status.health().tablet_count() == 2; }));
    EXPECT_EQ(count_rows(table), 100);
  }
  EXPECT_GT(stall_count, 0);
}

}  // namespace
}  // namespace nyala
