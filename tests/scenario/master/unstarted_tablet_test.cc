// The removal of tablets that have never had a leader.
#include "scenario/master/master_fixture.h"

namespace nyala {
namespace {

class UnstartedTabletTest : public MasterTest {
 protected:
  void create_and_truncate_table() {
    check_ok(change_table(make_create_table("events", 6)));
    run_for(2s);
    pb::TableChange truncation;
    truncation.set_table_name("events");
    truncation.mutable_truncate_table();
    std::ignore = change_table(truncation, 2s);
  }

  void expect_truncation_after_disk_loss() {
    restart_with_disk(get_tserver(2), nullptr);
    ASSERT_TRUE(wait_until_healthy());
    EXPECT_TRUE(insert_rows(open_table("events"), 0, 10));
  }
};

// With some of the delays, the second server dies between its pre-vote and its vote, or as a leader
// whose first entry has reached nobody.
TEST_F(UnstartedTabletTest, a_truncation_drops_tablets_whose_only_replica_has_campaigned) {
  for (Duration delay = 1ms; delay < 30ms && !HasFailure(); delay += 250us) {
    SCOPED_TRACE(delay);
    client_.reset();
    start_cluster(1, 3);
    add_timestamp_servers();
    create_table("other", 1);
    get_tserver(1).get_machine().kill_process();
    cluster_->get_simulation().schedule_task(
        delay, [this] { get_tserver(2).get_machine().kill_process(); });
    create_and_truncate_table();
    check_ok(get_tserver(1).start_server());
    expect_truncation_after_disk_loss();
  }
}

TEST_F(UnstartedTabletTest, a_truncation_drops_tablets_whose_creation_failed_on_a_full_disk) {
  start_cluster(1, 3);
  run_for(5s);
  get_tserver(1).get_machine().set_disk_full(true);
  get_tserver(2).get_machine().kill_process();
  create_and_truncate_table();
  get_tserver(1).get_machine().set_disk_full(false);
  expect_truncation_after_disk_loss();
}

}  // namespace
}  // namespace nyala
